#include "protocol/sequencer/follower_supervisor.h"

#include "common/base/probe.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {
namespace {

// Longer than it takes to replace a seat.
constexpr Duration kLoneRefusalPatience = 3s;

}  // namespace

void FollowerSupervisor::on_reassigned(const ProgressTracker::Change& change, RealTime now) {
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (!change.left[slot]) continue;
    carried_over_.reset(slot);
    parts_.decider.close(slot);
    forget_votes(slot);
    refused_since_[slot].reset();
  }
  parts_.counters.rebuilds += change.unseated.count();
  for (const Slot slot : tracker_.slots()) {
    // Only a new session stops a seat from proposing.
    if (change.moved[slot] || change.unseated[slot]) dismiss(slot, now);
    // A reserve that only ran along must catch up again and be admitted.
    if (slot == tracker_.joiner() && tracker_[slot].is_standing_by()) dismiss(slot, now);
    if (tracker_.is_standby(slot) && !tracker_[slot].is_admitted()) forget_votes(slot);
    if (!change.seated[slot]) continue;
    TERCET_PROBE("sequencer: seated a learner");
    if (tracker_[slot].is_admitted()) admit(slot, now);
  }
}

void FollowerSupervisor::presume_carried_over_seats_vote(RealTime now) {
  tracker_.presume_voting(carried_over_, now - parts_.assignment.takeover.longest_lag);
  if (carried_over_.any()) tracker_.trace_seats(parts_.timing, parts_.tracer);
}

void FollowerSupervisor::supervise(Slot slot, RealTime now) {
  Replicator& follower = tracker_[slot];
  if (tracker_.presumes_any() &&
      (now - tracker_.presumed_since() > kMaxGap || parts_.health.is_held_up(now)))
    stop_presuming(slot);
  if (tracker_.has_long_been_unlinked(slot, now)) {
    stop_presuming(slot);
    follower.mark_down();
  }
  if (parts_.timing.seats() > 1) follower.name_peers(parts_.assignment);
  switch (parts_.health.supervise(slot, now)) {
    case Replicator::Due::kNothing:
      return;
    case Replicator::Due::kCompareLogs:
      if (parts_.recovery) return;
      if (!tracker_.has_a_snapshot_in_reach(now)) parts_.spare_log.put_back(parts_.log);
      if (!tracker_.is_outdated(slot) && follower.start_following(parts_.clock.offset(), now))
        return;
      stop_presuming(slot);
      if (tracker_.is_seat(slot)) follower.mark_rebuilding();
      follower.send(SnapshotSize{tracker_.snapshot_mib()});
      return follower.order_rebuild(parts_.health.rebuild_order(slot, now), now);
    case Replicator::Due::kCaughtUp:
      if (tracker_.is_seat(slot) || slot == tracker_.joiner()) return admit(slot, now);
      return follower.stand_by(now);
    case Replicator::Due::kDismiss:
      return dismiss(slot, now);
    case Replicator::Due::kMarkDown:
      return mark_down(slot, now);
  }
}

void FollowerSupervisor::admit(Slot slot, RealTime now) {
  Replicator& follower = tracker_[slot];
  const Decider::Batch* undecided = parts_.decider.first_undecided();
  parts_.decider.open(slot, follower.member().host);
  refused_since_[slot].reset();
  tracker_.stop_presuming(slot);
  parts_.counters.rebuilds +=
      follower.admit({.proposes = tracker_.is_seat(slot),
                      .first_undecided = undecided ? undecided->id.index : parts_.log.last() + 1,
                      .last_decision = parts_.decider.last_decision().time},
                     now);
  if (tracker_.is_seat(slot)) parts_.tracer.trace(trace::Voting{follower.member().host, true});
}

void FollowerSupervisor::dismiss(Slot slot, RealTime now) {
  Replicator& follower = tracker_[slot];
  if (follower.is_admitted() && tracker_.is_seat(slot)) {
    parts_.tracer.trace(trace::Voting{follower.member().host, false});
  }
  stop_presuming(slot);
  parts_.decider.close(slot);
  if (parts_.recovery) parts_.recovery->on_session_closed(slot);
  follower.close_session(now);
}

void FollowerSupervisor::stop_presuming(Slot slot) {
  carried_over_.reset(slot);
  if (tracker_.stop_presuming(slot))
    parts_.tracer.trace(trace::Voting{tracker_[slot].member().host, false});
}

void FollowerSupervisor::mark_down(Slot slot, RealTime now) {
  dismiss(slot, now);
  tracker_[slot].mark_down();
}

void FollowerSupervisor::convict(Slot slot, RealTime now) {
  Replicator& follower = tracker_[slot];
  ++parts_.counters.divergences;
  parts_.counters.last_diverged = follower.member().host;
  parts_.tracer.trace(trace::Diverged{follower.member().host});
  follower.mark_rebuilding();
  forget_votes(slot);
  dismiss(slot, now);
}

void FollowerSupervisor::rewind(Slot slot, RealTime now) {
  tracker_[slot].send(Rewind{});
  convict(slot, now);
}

void FollowerSupervisor::forget_votes(Slot slot) {
  parts_.vote.withdraw(slot);
  parts_.checkpointer.withdraw(slot);
}

// A link is reset both when its host dies and when a neighbour there attacks. A dead host must not
// leave an input's timing to two replicas, so nothing is decided until the seat has answered on a
// new link. But if a reset paused the guest, one host alone could choose the tick of a slip. So the
// seat is asked again at once, a tick waits a moment for its answer, and from then on it is taken
// for a silent seat, for what is left of the same 2 s.
bool FollowerSupervisor::tolerate_link_reset(Slot slot, RealTime now) {
  if (parts_.recovery || parts_.assignment.fresh || parts_.timing.seats() < kSeats ||
      !tracker_.is_seat(slot))
    return false;
  if (tracker_.are_enough_to_decide(tracker_.admitted().reset(slot))) return false;
  const bool is_first = tracker_.enough_seats_vote();
  if (!is_first && !tracker_.is_presumed(slot)) return false;
  TERCET_PROBE("sequencer: bore a reset of a seat's link");
  if (is_first) tracker_.presume_voting(Slots().set(slot), now - tracker_.lag(slot, now));
  tracker_.note_unlinked(slot, now);
  parts_.decider.close(slot);
  tracker_[slot].close_session(now);
  tracker_[slot].fence(now);
  return true;
}

void FollowerSupervisor::on_lost(Slot slot, Lost::Cause cause, RealTime now) {
  Replicator& follower = tracker_[slot];
  switch (cause) {
    case Lost::Cause::kDeposed:
      return hear_of_later_epoch(slot, now);
    case Lost::Cause::kDiverged:
      return convict(slot, now);
    case Lost::Cause::kSnapshotLost:
      return dismiss(slot, now);
    case Lost::Cause::kRebuilt:
      dismiss(slot, now);
      follower.catch_up().on_snapshot_installed();
      return follower.fence(now);
    default:
      // A leaver may hear of the swap before its gateway does. It then counts as a slow seat,
      // which holds up nobody, and if there was no swap it falls past the bound.
      if (tracker_.is_leaving(slot) && follower.is_admitted() && parts_.swap.is_safe()) return;
      return dismiss(slot, now);
  }
}

// One host's word would let it take the guest from its gateway at will. So it is only a seat that
// is down, unless the guest has long been unable to do without it.
void FollowerSupervisor::hear_of_later_epoch(Slot slot, RealTime now) {
  const RealTime since = *(refused_since_[slot] = refused_since_[slot].value_or(now));
  const Slots refusing = slots_where([&](Slot each) { return refused_since_[each].has_value(); });
  const bool is_stuck =
      (parts_.recovery || parts_.assignment.fresh || !tracker_.no_seat_is_down()) &&
      now - since > kLoneRefusalPatience;
  if (!is_stuck && !Quorum{tracker_.quorum().seats}.met_by(refusing)) return mark_down(slot, now);
  TERCET_PROBE("sequencer: deposed");
  deposed_ = true;
}

}  // namespace tercet::protocol
