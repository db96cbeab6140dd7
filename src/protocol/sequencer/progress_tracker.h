// A sequencer's picture of its followers together: who has a seat, which sets of them are a quorum,
// and how far a quorum has come.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/model/assignment.h"
#include "protocol/core/quorum.h"
#include "protocol/core/tracer.h"
#include "protocol/sequencer/hold_up_watch.h"
#include "protocol/sequencer/pace.h"
#include "protocol/sequencer/parking_watch.h"
#include "protocol/sequencer/replicator.h"
#include "protocol/sequencer/stall_meter.h"

namespace tercet::protocol {

class ProgressTracker {
 public:
  struct Change {
    Slots left;      // These followers are gone. Their slots may have been given to others.
    Slots moved;     // These have a new address, were named again, or began or ceased to stand by.
    Slots seated;    // These were learners.
    Slots unseated;  // These had seats, and are learners now.
  };

  ProgressTracker(Epoch epoch, const SequencerLog& log, const LogAuthenticator& authenticator,
                  Transport& transport)
      : shared_{log, authenticator, transport, {epoch}} {}
  ProgressTracker(const ProgressTracker&) = delete;

  // A follower that stays keeps its slot.
  Change apply(const Assignment& assignment);

  // The seats in the assignment's order, then any learner or standby, then any reserve.
  const std::vector<Slot>& slots() const { return order_; }
  Replicator& operator[](Slot slot) { return *replicators_[slot]; }
  const Replicator& operator[](Slot slot) const { return *replicators_[slot]; }
  std::optional<Slot> find(const HostId& host) const;

  const Quorum& quorum() const { return quorum_; }
  bool is_seat(Slot slot) const { return quorum_.seats[slot]; }
  // A reserve is one too.
  bool is_standby(Slot slot) const { return standbys_[slot]; }
  bool is_reserve(Slot slot) const { return slot == reserve_; }
  bool is_leaving(Slot slot) const { return learner_ && slot == leaver_; }
  Slots admitted() const;
  // Those whose disks hold more than genesis.
  Slots with_snapshots() const;
  // Whether somebody who answers has a snapshot from which the log goes on.
  bool has_a_snapshot_in_reach(RealTime now) const;
  // See GuestReport::is_stranded.
  bool is_stranded(RealTime now) const;
  bool all_seats_vote() const { return (admitted() & quorum_.seats) == quorum_.seats; }

  // These seats voted until the last gateway handed the guest over. Until one is admitted it counts
  // for nothing, but is taken for slow and not for down, as it would have been under that gateway.
  // So two equal proposals decide a batch, and one slow host does not stall a guest that moves.
  // The same goes for a seat whose link has been reset.
  void presume_voting(Slots seats, RealTime since);
  bool is_presumed(Slot slot) const { return presumed_[slot]; }
  bool is_presumption_over(RealTime now) const {
    return presumed_.any() && (now - presumed_since_ > kMaxGap || is_held_up(now));
  }
  // False if it was not presumed to vote.
  bool stop_presuming(Slot slot);
  bool no_seat_is_down() const;
  // A seat whose link was reset may be dead, until it answers on another.
  void note_unlinked(Slot slot, RealTime now);
  void note_linked(Slot slot) { unlinked_.reset(slot); }
  bool has_an_unlinked_seat() const { return (unlinked_ & presumed_).any(); }
  bool has_long_been_unlinked(Slot slot, RealTime now) const;
  // Whether three replicas exist, so that two equal proposals are their median.
  bool may_decide() const { return no_seat_is_down() && !has_an_unlinked_seat(); }
  // Call it after supervise(), which admits whoever has caught up.
  ParkingWatch::Seats look_for_a_third(RealTime now) const;

  // The furthest that the admitted members of `quorum` have come, by one measure.
  Index reached(const Quorum& quorum, Index (Replicator::*measure)() const) const;
  // Every seat says that it has this entry on its disk, and so does a learner that may be one now.
  Index synced_by_all() const;
  // A quorum has sent every output that was made before this.
  VirtualTime time_reached() const;
  // What an admitted follower says of the guest at this entry, which it must have executed last.
  const GuestDemand& demand_at(Index settled) const;
  // The samples of the guest's backlog that a quorum has taken. One is full only if two say so: a
  // liar could otherwise have an idle guest's requests refused, and it would never run again to
  // give a truer sample.
  BacklogSample agreed_backlog() const;
  // Whether two admitted seats say something of the guest.
  template <class Predicate>
  bool seats_agree(Predicate holds) const {
    const Slots voters = admitted();
    return Quorum{quorum_.seats}.met_by(
        slots_where([&](Slot slot) { return voters[slot] && holds((*this)[slot].demand()); }));
  }
  // The size of the guest's snapshot, by the word of two seats.
  uint16_t snapshot_mib() const { return quorum_.reached(points_of(&Replicator::stored_mib)); }
  // The sequencer's log is not needed before this entry.
  Index first_needed(RealTime now) const;
  // Whether a seat that gets nowhere from its own snapshot is to be given a later one.
  bool is_outdated(Slot slot) const;
  // Who can give this follower a snapshot, best first.
  Rebuild rebuild_order(Slot slot, RealTime now) const;

  Replicator::Due supervise(Slot slot, RealTime now);
  // Starts the clocks of those that are not admitted. Call it whenever that may have changed.
  void monitor_catch_ups(RealTime now);
  RealTime next_wake(RealTime now) const;

  // Once the learner is admitted, requires both the old and the new majority until the assignment
  // next changes. True if that begins now. It waits while the leaver is in what may be a short
  // stall.
  bool prepare_swap(RealTime now);
  // Of a swap that is being prepared, to whoever has not had it.
  void give_notice();
  // Whether all that was saved before prepare_swap() is on a majority of the new seats too, and the
  // disks alone would show that the swap may have happened.
  bool swap_is_safe() const;
  // A swap may have been prepared between two stalls. The second is given its time too.
  bool wants_swap(RealTime now) const { return swap_is_safe() && !leaver_may_recover(now); }

  // The weight of what has been recalled, and still awaits its time.
  void note_recalled(size_t weight) { recalled_ = weight; }
  size_t recalled() const { return recalled_; }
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

  void measure_pace(RealTime now);
  const Pace& pace() const { return pace_; }
  Duration lag(Slot slot, RealTime now) const { return pace_.lag((*this)[slot].executed(), now); }
  ReplicaState state(Slot slot, RealTime now) const;
  void trace_seats(const Timing& timing, const Tracer& tracer) const;

 private:
  // How far each follower has come by one measure. Zero for one that is not admitted.
  template <class Measure, class Point = std::invoke_result_t<Measure, const Replicator&>>
  PerSlot<Point> points_of(Measure measure) const {
    PerSlot<Point> points{};
    for (const Slot slot : order_) {
      if ((*this)[slot].is_admitted()) points[slot] = std::invoke(measure, (*this)[slot]);
    }
    return points;
  }
  // A seat owes a sync that another seat has made.
  struct Arrears {
    Index synced = 0;
    RealTime hung_at = RealTime::max();  // Unless it syncs something by then.
  };

  void name(const Learner& extra, Slots last_standbys, Change& change);
  bool owes_a_sync(Slot slot) const;
  void note_arrears(Slot slot, RealTime now);
  bool hangs_the_guest(Slot slot, RealTime now) const;
  bool has_little_to_repeat() const;
  bool leaver_may_recover(RealTime now) const;
  size_t most_log_kept() const;
  bool swap_is_noted() const;
  ReplicaState state_by_lag(Slot slot, RealTime now) const;

  Replicator::Shared shared_;
  PerSlot<std::optional<Replicator>> replicators_;
  std::vector<Slot> order_;
  Quorum quorum_;
  std::optional<Slot> learner_;
  Slots standbys_;
  std::optional<Slot> reserve_;
  Slot leaver_ = 0;
  Index swap_target_ = 0;
  SwapNotice notice_;               // While there is a learner.
  unsigned learners_given_up_ = 0;  // In a row.
  RealTime held_up_from_ = RealTime::max();
  Pace pace_;
  PerSlot<StallMeter> stalls_;
  PerSlot<Arrears> arrears_;
  Slots presumed_;
  RealTime presumed_since_;
  Slots unlinked_;
  RealTime unlinked_since_;
  HoldUpWatch hold_ups_;
  size_t recalled_ = 0;
  bool has_origin_ = false;
  std::optional<bool> is_learner_light_;  // It is judged when the guest first waits for it.
  bool was_learner_ready_ = false;        // As a standby, when it was called.
  bool is_fresh_ = false;
  bool is_hurried_ = false;  // See Assignment::hurried_learner.
};

}  // namespace tercet::protocol
