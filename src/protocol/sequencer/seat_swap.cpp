#include "protocol/sequencer/seat_swap.h"

#include "common/base/probe.h"

namespace tercet::protocol {

void SeatSwap::on_reassigned(const Assignment& assignment) {
  is_hurried_ = assignment.learner && assignment.hurried_learner != 0 &&
                assignment.hurried_learner == assignment.learner->named_in;
}

bool SeatSwap::leaver_may_recover(RealTime now) const {
  return !is_hurried_ && tracker_.all_seats_vote() && !health_.is_held_up(now) &&
         health_.may_be_in_a_short_stall(tracker_.leaver(), now);
}

bool SeatSwap::prepare(RealTime now) {
  if (!tracker_.learner() || tracker_.quorum().next_seats ||
      !tracker_[*tracker_.learner()].is_admitted())
    return false;
  if (leaver_may_recover(now)) return false;
  TERCET_PROBE("sequencer: joint quorum");
  tracker_.require_joint_quorum();
  swap_target_ = tracker_.log().last();
  return true;
}

void SeatSwap::give_notice() {
  if (!tracker_.quorum().next_seats) return;
  for (const Slot slot : tracker_.slots()) tracker_[slot].give_notice(tracker_.notice());
}

// A guest that is down to one seat must still be able to replace the others.
bool SeatSwap::is_noted() const {
  Slots noted;
  for (const Slot slot : tracker_.slots())
    noted[slot] = tracker_[slot].has_noted(tracker_.notice());
  const bool by_all_that_vote = (tracker_.admitted() & tracker_.quorum().seats & ~noted).none();
  return tracker_.quorum().met_by(noted) ||
         (by_all_that_vote && Quorum{*tracker_.quorum().next_seats}.met_by(noted));
}

bool SeatSwap::is_safe() const {
  return tracker_.quorum().next_seats && tracker_[*tracker_.learner()].is_admitted() &&
         is_noted() &&
         tracker_.reached(Quorum{*tracker_.quorum().next_seats}, &Replicator::synced) >=
             swap_target_;
}

}  // namespace tercet::protocol
