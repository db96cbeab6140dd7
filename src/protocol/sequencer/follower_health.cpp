#include "protocol/sequencer/follower_health.h"

#include <algorithm>

#include "common/base/format_rules.h"
#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

// It leaves over half of the longest pause for building a replica and for the swap.
constexpr Duration kPatience = 900ms;
// A new link and a fence take several round trips.
constexpr Duration kSlowToRejoin = 400ms;
// How often a replica is looked at while it alone is awaited.
constexpr Duration kHoldUpPeriod = 50ms;

}  // namespace

void FollowerHealth::on_reassigned(const Assignment& assignment,
                                   const ProgressTracker::Change& change) {
  is_fresh_ = assignment.fresh;
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (change.left[slot] || change.named[slot]) hold_ups_.forget(slot);
  }
  const std::optional<Slot> learner = tracker_.learner();
  if (!learner || !change.named[*learner]) return;
  const bool stood_by = change.stood_by[*learner];
  was_learner_ready_ = stood_by && tracker_[*learner].has_caught_up();
  is_learner_light_.reset();
  if (tracker_.learners_given_up() > 0 || stood_by) is_learner_light_ = false;
}

Replicator::Due FollowerHealth::supervise(Slot slot, RealTime now) {
  if (!tracker_[slot].is_admitted()) stalls_[slot] = {};
  stalls_[slot].observe(state_by_lag(slot, now) == ReplicaState::kSlow, now);
  // Delivery may be waiting for it. If not, it can take the time to get close.
  Duration allowed_lag = tracker_.enough_seats_vote() ? kSlowLag / 3 : kMaxGap / 2;
  if (tracker_.is_presumed(slot)) allowed_lag = kMaxGap;
  if (tracker_[slot].is_following() && tracker_.is_outdated(slot)) return Replicator::Due::kDismiss;
  note_arrears(slot, now);
  if (hangs_the_guest(slot, now)) {
    TERCET_PROBE("sequencer: gave up a seat that syncs nothing");
    return Replicator::Due::kMarkDown;
  }
  return tracker_[slot].supervise(tracker_.lag(slot, now), allowed_lag, now);
}

bool FollowerHealth::owes_a_sync(Slot slot) const {
  const Replicator& seat = tracker_[slot];
  if (!tracker_.is_seat(slot) || !seat.is_admitted()) return false;
  return std::ranges::any_of(tracker_.slots(), [&](Slot each) {
    const Replicator& other = tracker_[each];
    const bool owes_entry = seat.synced() < std::min(seat.sent(), other.synced());
    const bool owes_notice = tracker_.quorum().next_seats && other.has_noted(tracker_.notice()) &&
                             !seat.has_noted(tracker_.notice());
    return tracker_.is_seat(each) && other.is_admitted() && (owes_entry || owes_notice);
  });
}

// The wait begins when the other seat is heard, so a gateway's own pause is blamed on nobody.
void FollowerHealth::note_arrears(Slot slot, RealTime now) {
  OverdueSync& arrears = arrears_[slot];
  const Index synced = tracker_[slot].synced();
  if (!owes_a_sync(slot)) {
    arrears = {};
  } else if (arrears.hung_at == RealTime::max() || synced > arrears.synced) {
    arrears = {synced, now + kPatience};
  }
}

// Lag is measured from the second-fastest seat, so it never shows the second that stops. Yet while
// that one is admitted nothing is saved, and no swap can be made, since it would have to note it.
// One seat alone must not be given up so soon: that would pause a guest that it does not hold up.
// Nor is anything gained before a learner is ready.
bool FollowerHealth::hangs_the_guest(Slot slot, RealTime now) const {
  if (!tracker_.quorum().next_seats) return false;
  const Slots hung = slots_where([&](Slot each) { return now >= arrears_[each].hung_at; });
  return hung[slot] && !tracker_.quorum().before_change().met_by(tracker_.admitted() & ~hung);
}

RealTime FollowerHealth::next_wake(RealTime now) const {
  RealTime wake = is_held_up(now) ? RealTime::max() : held_up_from_;
  for (const Slot slot : tracker_.slots()) {
    wake = std::min(wake, tracker_[slot].next_wake(tracker_.is_seat(slot), now));
    if (arrears_[slot].hung_at > now) wake = std::min(wake, arrears_[slot].hung_at);
    if (hold_ups_[slot].is_awaited()) wake = std::min(wake, now + kHoldUpPeriod);
  }
  return wake;
}

// From the snapshot that two seats have stored. What they say of a replay is as of the newest.
bool FollowerHealth::has_little_to_repeat() const {
  const SequencerLog& log = tracker_.log();
  const Index stored =
      std::max(tracker_.reached(tracker_.quorum(), &Replicator::stored), Checkpoint{}.index);
  if (!log.contains(stored) || (has_origin_ && stored == Checkpoint{}.index)) return false;
  for (Index index = stored; index <= log.last(); ++index) {
    const bool is_newer = index > stored && log[index].checkpoint && !log[index].compares_only;
    if (is_newer || !log[index].upgrade.empty()) return false;
  }
  return tracker_.seats_agree([](const GuestDemand& demand) { return !demand.replay_is_long; });
}

// A seat that is down or lags is replaced for that, so it is not awaited in this sense.
void FollowerHealth::watch_hold_ups(std::optional<Index> batch, Slots proposers, RealTime now) {
  using enum HoldUpWatch::Stake;
  const SequencerLog& log = tracker_.log();
  const Slots voters = tracker_.admitted() & tracker_.quorum().seats;
  const bool has_quorum = Quorum{tracker_.quorum().seats}.met_by(voters);
  hold_ups_.observe_guest((size_t{tracker_.snapshot_mib()} << 20) + log.weight(), has_quorum, now);
  if (const Index next = tracker_.pace().passed() + 1; has_quorum && log.contains(next)) {
    hold_ups_.note_work(now - log.note(next).when);
  }
  const bool has_short_work =
      tracker_.seats_agree([](const GuestDemand& demand) { return !demand.replay_is_long; });
  for (const Slot slot : tracker_.slots()) {
    Replicator& follower = tracker_[slot];
    const auto is_the_last_of = [&](Slots done) {
      return !tracker_.are_enough_to_decide(done) && tracker_.are_enough_to_decide(done.set(slot));
    };
    const bool is_needed = slot == tracker_.learner()
                               ? voters.any() && !tracker_.are_enough_to_decide(voters)
                               : has_quorum && is_the_last_of(voters);
    const bool builds = (is_needed || (tracker_.is_standby(slot) && has_quorum)) &&
                        state_by_lag(slot, now) == ReplicaState::kCatchingUp;
    HoldUpWatch::Stake stake = tracker_.is_seat(slot) && !is_fresh_ ? kNothing : kItsBuild;
    if (tracker_.is_standby(slot)) stake = kItsStandingBy;
    if (slot == tracker_.learner() && builds && !is_learner_light_)
      is_learner_light_ = has_little_to_repeat();
    if (slot == tracker_.learner() && is_learner_light_.value_or(false)) stake = kALightBuild;
    if (slot == tracker_.learner() && was_learner_ready_ && tracker_.learners_given_up() == 0)
      stake = kAReadyReplica;
    const bool withholds = batch && voters[slot] && tracker_.are_enough_to_decide(voters) &&
                           is_the_last_of(proposers) && follower.executed() >= *batch;
    hold_ups_.observe(slot,
                      {.stake = stake,
                       .is_admitted = follower.is_admitted(),
                       .is_awaited = builds || withholds,
                       .others_vote = (tracker_.quorum().seats & ~voters) == Slots().set(slot),
                       .has_short_work = has_short_work,
                       .leniency = follower.catch_up().leniency()},
                      now);
  }
}

void FollowerHealth::note_undecided(std::optional<RealTime> sealed_at) {
  held_up_from_ = sealed_at ? *sealed_at + kPatience : RealTime::max();
}

void FollowerHealth::note_unsaved(std::optional<RealTime> sealed_at) {
  if (sealed_at) held_up_from_ = std::min(held_up_from_, *sealed_at + kMaxGap);
}

ReplicaState FollowerHealth::state(Slot slot, RealTime now) const {
  if (hold_ups_[slot].is_past_limit()) return ReplicaState::kStalled;
  const ReplicaState state = state_by_lag(slot, now);
  const bool is_between_stalls = state == ReplicaState::kVoting && stalls_[slot].has_lasted(now);
  return is_between_stalls ? ReplicaState::kSlow : state;
}

ReplicaState FollowerHealth::state_by_lag(Slot slot, RealTime now) const {
  if (tracker_.is_presumed(slot) && tracker_.no_seat_is_down()) {
    return now - tracker_.presumed_since() > kSlowToRejoin ? ReplicaState::kSlow
                                                           : ReplicaState::kVoting;
  }
  const Replicator& follower = tracker_[slot];
  return follower.state(tracker_.pace().is_slow(follower.executed(), now),
                        slot == tracker_.learner(), now);
}

bool FollowerHealth::may_be_in_a_short_stall(Slot slot, RealTime now) const {
  return state_by_lag(slot, now) == ReplicaState::kSlow &&
         stalls_[slot].may_pass(tracker_.lag(slot, now), now);
}

ParkingWatch::Seats FollowerHealth::look_for_a_third(RealTime now) const {
  if (tracker_.no_seat_is_down() || !tracker_.quorum().met_by(tracker_.admitted())) return {};
  ParkingWatch::Seats seats{.lack_a_third = true,
                            .third_is_on_its_way = tracker_.learner().has_value()};
  for (const Slot slot : tracker_.slots()) {
    if (tracker_.is_standby(slot)) continue;
    seats.third_is_on_its_way |= state_by_lag(slot, now) == ReplicaState::kCatchingUp;
    seats.third_is_outrun |= tracker_[slot].is_outrun(now);
  }
  return seats;
}

Rebuild FollowerHealth::rebuild_order(Slot slot, RealTime now) const {
  Rebuild order{.at_least = tracker_.log().first()};
  std::vector<Slot> able;
  for (const Slot other : tracker_.slots()) {
    const Index stored = tracker_[other].stored();
    if (other != slot && stored > 1 && stored >= order.at_least) able.push_back(other);
  }
  const auto doubts = [&](Slot other) {
    return std::tuple(!tracker_[other].is_admitted(), tracker_.is_leaving(other),
                      owes_a_sync(other));
  };
  std::ranges::stable_sort(
      able, {}, [&](Slot other) { return std::pair(doubts(other), tracker_.lag(other, now)); });
  // A learner may have been given up because its first supplier's disk hangs. The next one must not
  // begin with the same.
  if (slot == tracker_.learner() && !able.empty()) {
    const auto best = std::ranges::count(able, doubts(able.front()), doubts);
    std::rotate(able.begin(), able.begin() + tracker_.learners_given_up() % best,
                able.begin() + best);
  }
  // Once a quorum has snapshots, no replica starts from genesis or from a format that no longer
  // runs. A liar can keep those within the log's reach, by saying that it lags.
  const SequencerLog& log = tracker_.log();
  const auto is_too_early = [&](Index index) {
    return !log.contains(index) || !format_rules::runs(log[index].format);
  };
  if (!able.empty() && !is_too_early(tracker_.reached(tracker_.quorum(), &Replicator::stored))) {
    while (is_too_early(order.at_least)) ++order.at_least;
  }
  for (const Slot other : able) order.suppliers.push_back(tracker_[other].member());
  Slots sound;
  for (const Slot each : tracker_.slots()) sound[each] = state(each, now) == ReplicaState::kVoting;
  // A snapshot that comes too slowly is also in vain, since the log after it is gone by then.
  // A reserve gives way to a learner, unless that has said that it needs no snapshot.
  const bool gives_way = tracker_.is_reserve(slot) && !(tracker_.learner() && was_learner_ready_);
  order.is_urgent = tracker_.log().weight() > tracker_.most_log_kept() / 2 ||
                    (!gives_way && !tracker_.are_enough_to_decide(sound));
  return order;
}

}  // namespace tercet::protocol
