#include "protocol/sequencer/seat_swap.h"

#include "common/base/probe.h"

namespace tercet::protocol {

void SeatSwap::on_reassigned(const Assignment& assignment) {
  is_hurried_ = assignment.learner && assignment.hurried_learner != 0 &&
                assignment.hurried_learner == assignment.learner->named_in;
}

bool SeatSwap::should_keep_leaver(RealTime now) const {
  const std::optional<Slot> leaver = tracker_.leaver();
  if (!leaver) return false;
  // Another seat may have failed since the controller chose to retire this one.
  if (!tracker_.joiner()) {
    return tracker_[*leaver].is_admitted() &&
           !tracker_.are_enough_to_decide(tracker_.admitted().reset(*leaver));
  }
  return !is_hurried_ && tracker_.enough_seats_vote() && !health_.is_held_up(now) &&
         health_.may_be_in_a_short_stall(*leaver, now);
}

bool SeatSwap::is_joiner_ready() const {
  const std::optional<Slot> joiner = tracker_.joiner();
  return joiner ? tracker_[*joiner].is_admitted() : tracker_.admitted().any();
}

bool SeatSwap::prepare(RealTime now) {
  if (!tracker_.has_pending_change() || tracker_.quorum().next_seats || !is_joiner_ready())
    return false;
  if (should_keep_leaver(now)) return false;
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
         (by_all_that_vote && tracker_.quorum().after_change().met_by(noted));
}

bool SeatSwap::is_safe() const {
  return tracker_.quorum().next_seats && is_joiner_ready() && is_noted() &&
         tracker_.reached(tracker_.quorum().after_change(), &Replicator::synced) >= swap_target_;
}

}  // namespace tercet::protocol
