// How a follower comes to count for a sequencer, and how it ceases to. Whenever that changes, its
// session, its proposals and its votes must change together.
#pragma once

#include <optional>

#include "protocol/replication/checkpointer.h"
#include "protocol/replication/recovery.h"
#include "protocol/replication/spare_fetcher.h"
#include "protocol/sequencer/decider.h"
#include "protocol/sequencer/epoch_clock.h"
#include "protocol/sequencer/seat_swap.h"
#include "protocol/sequencer/vote.h"

namespace tercet::protocol {

class FollowerSupervisor {
 public:
  struct Parts {
    const Timing& timing;
    const Assignment& assignment;
    const EpochClock& clock;
    SequencerLog& log;
    SpareLog<Sealing>& spare_log;
    FollowerHealth& health;
    const SeatSwap& swap;
    std::optional<Recovery>& recovery;
    Decider& decider;
    Checkpointer& checkpointer;
    OutputVote& vote;
    const Tracer& tracer;
    GuestCounters& counters;
  };

  FollowerSupervisor(ProgressTracker& tracker, const Parts& parts)
      : tracker_(tracker), parts_(parts) {}

  // The seats all voted until the last gateway handed the guest over.
  void carry_over_seats() { carried_over_ = tracker_.quorum().seats; }
  void presume_carried_over_seats_vote(RealTime now);
  void on_reassigned(const ProgressTracker::Change& change, RealTime now);
  void on_lost(Slot slot, Lost::Cause cause, RealTime now);
  // False if the follower must be marked down instead.
  bool tolerate_link_reset(Slot slot, RealTime now);
  // Takes the follower's next step, if one is due. `format` is that of new entries.
  void supervise(Slot slot, RealTime now);
  // Enough seats know of a later epoch.
  bool is_deposed() const { return deposed_; }

  void mark_down(Slot slot, RealTime now);  // Dismisses it, and has it replaced.
  void convict(Slot slot,
               RealTime now);            // It was wrong, so it is dismissed and its votes are void.
  void rewind(Slot slot, RealTime now);  // The same, if it does not know that and must start over.
  void forget_votes(Slot slot);

 private:
  void admit(Slot slot, RealTime now);
  void dismiss(Slot slot, RealTime now);  // It counts for nothing until it is admitted again.
  void stop_presuming(Slot slot);
  void hear_of_later_epoch(Slot slot, RealTime now);

  ProgressTracker& tracker_;
  const Parts parts_;
  PerSlot<std::optional<RealTime>> refused_since_;  // Because it knows of a later epoch.
  bool deposed_ = false;
  Slots carried_over_;  // They voted under the last gateway, and have not been found down since.
};

}  // namespace tercet::protocol
