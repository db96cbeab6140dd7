// The batches that have no decision yet, kept so that a forced recovery need not lose them.
//
// The problem: a SpareLog cannot cover a pause of any length. If the two seats then lose their
// disks, the guest is forced on from the third one's log, which lacks what was parked since.
//
// No replica has been given those inputs, so nothing has come of them. If the forced epoch is the
// same gateway's, it seals them again, in their order and before any new input.
#pragma once

#include <deque>

#include "protocol/replication/sequencer_log.h"

namespace tercet::protocol {

class UndeliveredBatches {
 public:
  struct Batch {
    std::optional<trace::EntryId> id;  // Empty once the adopted log is known to lack it.
    SharedBytes inputs;
    size_t count = 0;  // Only of one that is to be sealed again.
  };

  // Each entry of the log in order.
  void note(const Entry& entry);

  // For the next epoch: those that are saved, and those that this one has yet to seal again.
  std::deque<Batch> for_next_epoch(Index commit_index) const;
  void inherit(std::deque<Batch> batches) { lost_ = std::move(batches); }
  // Forgets the inherited ones that this log, or its snapshot, has.
  void on_adopted(const SequencerLog& log);

  bool has_lost_ones() const { return !lost_.empty(); }
  Batch take_lost_one();

 private:
  std::deque<Batch> logged_;
  std::deque<Batch> lost_;
};

}  // namespace tercet::protocol
