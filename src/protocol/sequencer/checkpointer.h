// Says when the replicas are to hash their state, and compares the hashes.
#pragma once

#include <map>
#include <optional>

#include "protocol/core/entry.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class Checkpointer {
 public:
  // Guests that start together must not all write their snapshots together, so each interval is
  // cut short by up to half, by a draw that depends on the guest and its log alone.
  Checkpointer(GuestId guest, Duration age);

  // Each entry of the log in order.
  void note(const Entry& entry);
  // A replica that has executed this entry has run since its last checkpoint. What it wrote is
  // beyond the scrubber until the next.
  void note_run(Index executed);
  // Replicas disagree about something, so look now.
  void hurry() { due_ = VirtualTime{}; }
  // The anchor from which on an entry should be a checkpoint. Empty while the guest is idle.
  std::optional<VirtualTime> due() const { return due_; }

  // False if every seat has now given a hash, and no two are the same.
  [[nodiscard]] bool hear(Slot slot, const Checkpoint& hash, const Quorum& quorum);
  void withdraw(Slot slot);
  // An agreement that the log does not yet hold.
  const std::optional<Checkpoint>& unannounced() const { return unannounced_; }

 private:
  void draw_interval();

  GuestId guest_;
  Duration age_;
  double share_ = 1;  // Of the longest interval, by age and by weight.
  std::optional<VirtualTime> due_;
  size_t weight_ = 0;  // Since the last checkpoint.
  VirtualTime last_anchor_;
  Index marked_ = 0;
  Index agreed_ = 0;
  std::optional<Checkpoint> unannounced_;
  std::map<Index, Ballot<Checkpoint>> ballots_;
};

}  // namespace tercet::protocol
