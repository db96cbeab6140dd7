// Gathers the seats' proposals, and decides the batches in order.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "common/spec/spec.h"
#include "protocol/core/entry.h"
#include "protocol/core/offer.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class Decider {
 public:
  struct Batch {
    trace::EntryId id;
    VirtualTime anchor;
    PerSlot<std::optional<VirtualTime>> proposals;
    // Once decided. Slots change hands, so it remembers whose they were.
    VirtualTime time;
    std::shared_ptr<const PerSlot<HostId>> hosts;
    bool ahead = false;
    bool recalls = false;
    size_t weight = 0;  // With all that it recalls.

    trace::Decided describe() const;
  };

  explicit Decider(const Timing& timing) : timing_(timing) {}

  // Each entry of the log in order, whether adopted or newly sealed.
  void note(const Entry& entry);

  // A seat begins to propose, from first_undecided() on, and no earlier than last_decision().
  void open(Slot slot, const HostId& host);
  // Forgets what a seat proposed: it may have lost that with its disk.
  void close(Slot slot);
  // False if no honest seat could have said it. Neither the batches nor the times of a seat's
  // proposals ever go back, or a later batch could get the earlier median.
  [[nodiscard]] bool hear(Slot slot, const Proposal& proposal);
  void hear_offer(Slot slot, const Offer& offer) { offers_[slot] = offer; }

  // Decides the oldest undecided batch, if its median is known.
  const Batch* decide_next();
  // Decides a batch that is about to be sealed, if the offers determine its median.
  const Batch* decide_ahead(trace::EntryId id, VirtualTime anchor, bool recalls = false);

  const Batch* first_undecided() const {
    return undecided_.empty() ? nullptr : &undecided_.front();
  }
  size_t undecided_weight() const;
  // Some undecided batch holds the result of a call that the program made.
  bool holds_up_a_result() const {
    return !undecided_.empty() && undecided_.front().id.index <= last_with_a_result_;
  }
  const Decision& last_decision() const { return last_; }
  // The newest decided batches. The slowest seat's proposal is added when it comes.
  const std::deque<Batch>& history() const { return history_; }

 private:
  const Batch* decide(const Batch& batch);

  Timing timing_;
  std::deque<Batch> undecided_;
  std::deque<Batch> history_;
  std::shared_ptr<const PerSlot<HostId>> hosts_ = std::make_shared<PerSlot<HostId>>();
  Index last_with_a_result_ = 0;  // Of the batches that did not decide themselves.
  Decision last_;
  PerSlot<VirtualTime> floors_{};
  PerSlot<Index> proposed_for_{};  // The last batch, since the seat was opened.
  PerSlot<std::optional<Offer>> offers_;
};

}  // namespace tercet::protocol
