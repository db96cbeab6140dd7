// Judges a sequencer's followers by their progress: which are slow, hung or holding the guest up,
// and so which are to be given up, and which are fit to supply a snapshot.
#pragma once

#include <optional>

#include "protocol/meters/hold_up_watch.h"
#include "protocol/meters/parking_watch.h"
#include "protocol/meters/stall_meter.h"
#include "protocol/replication/progress_tracker.h"

namespace tercet::protocol {

class FollowerHealth {
 public:
  explicit FollowerHealth(ProgressTracker& tracker) : tracker_(tracker) {}

  // With what ProgressTracker::apply() has just returned.
  void on_reassigned(const Assignment& assignment, const ProgressTracker::Change& change);

  Replicator::Due supervise(Slot slot, RealTime now);
  RealTime next_wake(RealTime now) const;
  ReplicaState state(Slot slot, RealTime now) const;
  // Call it after supervise(), which admits whoever has caught up.
  ParkingWatch::Seats look_for_a_third(RealTime now) const;
  // Who can give this follower a snapshot, best first.
  Rebuild rebuild_order(Slot slot, RealTime now) const;
  // When the oldest undecided batch was sealed, if there is one.
  void note_undecided(std::optional<RealTime> sealed_at);
  // The same for the oldest entry that is not saved. Call it after note_undecided(). Batches are
  // decided ahead of their sync, so disks that all hang show in nothing else.
  void note_unsaved(std::optional<RealTime> sealed_at);
  // One slow seat holds nothing up. But if a second is late, the median needs the first one's
  // proposal, and delivery has in effect paused long before that seat is down.
  bool is_held_up(RealTime now) const { return now >= held_up_from_; }
  // A new replica may have to load a program of this size, or a backup's state.
  void note_program(uint64_t size, bool has_origin = false) {
    hold_ups_.note_program(size);
    has_origin_ = has_origin_ || has_origin;
  }
  void note_laggards(Slots seats, Duration patience_left) {
    hold_ups_.note_laggards(seats, patience_left);
  }
  // Call it once the epoch has begun, after anything that may have changed who is awaited.
  // `batch` is the oldest undecided one, if any, and `proposers` have proposed for it.
  void watch_hold_ups(std::optional<Index> batch, Slots proposers, RealTime now);
  bool keeps_relapsing(Slot slot, RealTime now) const {
    return hold_ups_.keeps_relapsing(slot, now);
  }
  bool may_be_in_a_short_stall(Slot slot, RealTime now) const;

 private:
  // A seat owes a sync that another seat has made.
  struct OverdueSync {
    Index synced = 0;
    RealTime hung_at = RealTime::max();  // Unless it syncs something by then.
  };

  // As state(), but by the present lag alone.
  ReplicaState state_by_lag(Slot slot, RealTime now) const;
  bool owes_a_sync(Slot slot) const;
  void note_arrears(Slot slot, RealTime now);
  bool hangs_the_guest(Slot slot, RealTime now) const;
  bool has_little_to_repeat() const;

  ProgressTracker& tracker_;
  RealTime held_up_from_ = RealTime::max();
  PerSlot<StallMeter> stalls_;
  PerSlot<OverdueSync> arrears_;
  HoldUpWatch hold_ups_;
  bool has_origin_ = false;
  std::optional<bool> is_learner_light_;  // It is judged when the guest first waits for it.
  bool was_learner_ready_ = false;        // As a standby, when it was called.
  bool is_fresh_ = false;
};

}  // namespace tercet::protocol
