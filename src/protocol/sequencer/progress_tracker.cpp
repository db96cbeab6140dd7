#include "protocol/sequencer/progress_tracker.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

// No client waits for a guest's first start, so it skips the strictest tries.
constexpr unsigned kTriesSkippedAtStart = 2;
// It leaves over half of the longest pause for building a replica and for the swap.
constexpr Duration kPatience = 900ms;
// A new link and a fence take several round trips.
constexpr Duration kSlowToRejoin = 400ms;
// Delivery waits for a seat that has no link, and its replacement must begin in time.
constexpr Duration kLongestRelink = 100ms;
// How often a replica is looked at while it alone is awaited.
constexpr Duration kHoldUpPeriod = 50ms;

bool answers(const Replicator& follower, RealTime now) {
  return follower.is_following() || now - follower.heard_at() <= kMaxGap;
}

}  // namespace

ProgressTracker::Change ProgressTracker::apply(const Assignment& assignment) {
  const std::vector<Member> members = assignment.members();
  TERCET_CHECK(members.size() <= kSlots);

  Change change;
  const std::optional<Slot> last_learner = learner_;
  const Slots last_standbys = std::exchange(standbys_, {});
  for (const Slot slot : order_) {
    if (std::ranges::count(members, (*this)[slot].member().host, &Member::host) > 0) continue;
    replicators_[slot].reset();
    hold_ups_.forget(slot);
    presumed_.reset(slot);
    unlinked_.reset(slot);
    change.left.set(slot);
  }
  is_fresh_ = assignment.fresh;
  is_hurried_ = assignment.learner && assignment.hurried_learner != 0 &&
                assignment.hurried_learner == assignment.learner->named_in;

  order_.clear();
  const Slots seats_before = std::exchange(quorum_, {}).seats;
  for (const Member& member : members) {
    std::optional<Slot> slot = find(member.host);
    const bool stays = slot.has_value();
    if (!stays) {
      slot = std::ranges::find(replicators_, false, &std::optional<Replicator>::has_value) -
             replicators_.begin();
      Replicator& added = replicators_[*slot].emplace(member, shared_);
      // Each try at a first start is an epoch.
      if (assignment.fresh) {
        added.catch_up() = CatchUpMonitor(kTriesSkippedAtStart + assignment.epoch.value);
      }
    }
    change.moved[*slot] = (*this)[*slot].readdress(member);
    quorum_.seats[*slot] = order_.size() < assignment.seats.size();
    change.seated[*slot] = stays && slot == learner_ && is_seat(*slot);
    change.unseated[*slot] = stays && seats_before[*slot] && !is_seat(*slot);
    order_.push_back(*slot);
  }

  learner_.reset();
  reserve_.reset();
  if (change.seated.any()) learners_given_up_ = 0;
  if (last_learner && change.left[*last_learner]) ++learners_given_up_;
  if (assignment.learner) {
    learner_ = order_[assignment.seats.size()];
    leaver_ = find(assignment.learner->replaces).value();
    notice_ = {assignment.epoch, assignment.version, assignment.seat_hosts(),
               assignment.learner->replaces, assignment.learner->member.host};
  } else if (assignment.standby) {
    standbys_.set(order_[assignment.seats.size()]);
  }
  if (assignment.reserve) {
    reserve_ = order_.back();
    standbys_.set(*reserve_);
    name(*assignment.reserve, last_standbys, change);
  }
  if (assignment.extra()) name(*assignment.extra(), last_standbys, change);
  return change;
}

// A standby that becomes the learner starts a new session, and so must catch up with the log as it
// is now, like any other newcomer.
void ProgressTracker::name(const Learner& extra, Slots last_standbys, Change& change) {
  const Slot slot = find(extra.member.host).value();
  Replicator& follower = (*this)[slot];
  const bool stood_by = last_standbys[slot];
  if (follower.named_in() == extra.named_in && is_standby(slot) == stood_by) return;
  if (follower.named_in() != 0) change.moved.set(slot);
  follower.set_named_in(extra.named_in);
  CatchUpMonitor monitor(learners_given_up_);
  if (stood_by && slot == learner_) monitor.carry_over(follower.catch_up());
  follower.catch_up() = monitor;
  hold_ups_.forget(slot);
  if (slot != learner_) return;
  was_learner_ready_ = stood_by && follower.has_caught_up();
  is_learner_light_.reset();
  if (learners_given_up_ > 0 || stood_by) is_learner_light_ = false;
}

std::optional<Slot> ProgressTracker::find(const HostId& host) const {
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (replicators_[slot] && replicators_[slot]->member().host == host) return slot;
  }
  return std::nullopt;
}

Slots ProgressTracker::admitted() const {
  return slots_where([&](Slot slot) { return replicators_[slot] && (*this)[slot].is_admitted(); });
}

void ProgressTracker::presume_voting(Slots seats, RealTime since) {
  presumed_ = seats;
  presumed_since_ = since;
}

bool ProgressTracker::stop_presuming(Slot slot) {
  return std::exchange(presumed_, Slots(presumed_).reset(slot))[slot];
}

void ProgressTracker::note_unlinked(Slot slot, RealTime now) {
  TERCET_CHECK(presumed_[slot]);
  if (!has_an_unlinked_seat()) unlinked_since_ = now;
  unlinked_.set(slot);
}

bool ProgressTracker::has_long_been_unlinked(Slot slot, RealTime now) const {
  return (unlinked_ & presumed_)[slot] && now - unlinked_since_ > kLongestRelink;
}

bool ProgressTracker::no_seat_is_down() const {
  const Slots voters = admitted();
  return ((voters | presumed_) & quorum_.seats) == quorum_.seats &&
         Quorum{quorum_.seats}.met_by(voters);
}

ParkingWatch::Seats ProgressTracker::look_for_a_third(RealTime now) const {
  if (no_seat_is_down() || !quorum_.met_by(admitted())) return {};
  ParkingWatch::Seats seats{.lack_a_third = true, .third_is_on_its_way = learner_.has_value()};
  for (const Slot slot : order_) {
    if (is_standby(slot)) continue;
    seats.third_is_on_its_way |= state_by_lag(slot, now) == ReplicaState::kCatchingUp;
    seats.third_is_outrun |= (*this)[slot].is_outrun(now);
  }
  return seats;
}

Slots ProgressTracker::with_snapshots() const {
  return slots_where(
      [&](Slot slot) { return replicators_[slot] && (*this)[slot].stored() > Checkpoint{}.index; });
}

bool ProgressTracker::has_a_snapshot_in_reach(RealTime now) const {
  return std::ranges::any_of(order_, [&](Slot slot) {
    return answers((*this)[slot], now) && (*this)[slot].stored() >= shared_.log.first();
  });
}

bool ProgressTracker::is_stranded(RealTime now) const {
  const SequencerLog& log = shared_.log;
  if (log.first() == Checkpoint{}.index || quorum_.met_by(admitted())) return false;
  if (has_a_snapshot_in_reach(now)) return false;
  bool has_a_survivor = false;
  for (const Slot slot : order_) {
    const Replicator& follower = (*this)[slot];
    if (!is_seat(slot) || !answers(follower, now) || follower.has_lost_its_snapshot()) continue;
    // It may have set its snapshot aside, and can follow when it takes that back.
    if (!follower.status().stored && follower.status().last >= log.first()) return false;
    if (follower.is_following() && follower.synced() < log.last()) return false;
    has_a_survivor |= follower.is_following() || !follower.status().blank();
  }
  return has_a_survivor;
}

Index ProgressTracker::reached(const Quorum& quorum, Index (Replicator::*measure)() const) const {
  return quorum.reached(points_of(measure));
}

Index ProgressTracker::synced_by_all() const {
  Index least = shared_.log.last();
  const Slots seats = quorum_.seats | quorum_.next_seats.value_or(Slots());
  for (const Slot slot : order_) {
    if (seats[slot]) least = std::min(least, (*this)[slot].synced());
  }
  return least;
}

VirtualTime ProgressTracker::time_reached() const {
  return quorum_.reached(points_of(&Replicator::reached));
}

// They differ only if one is wrong. The guest is given time for the earliest plan that any of them
// reports, so waiting for the latest cannot be in vain.
const GuestDemand& ProgressTracker::demand_at(Index settled) const {
  const GuestDemand* latest = nullptr;
  const auto plan_of = [](const GuestDemand& demand) {
    return demand.next_activity.value_or(VirtualTime::max());
  };
  for (const Slot slot : order_) {
    const Replicator& follower = (*this)[slot];
    if (!follower.is_admitted() || follower.settled() != settled) continue;
    const GuestDemand& demand = follower.settled_demand();
    if (!latest || plan_of(demand) > plan_of(*latest)) latest = &demand;
  }
  TERCET_CHECK(latest);
  return *latest;
}

BacklogSample ProgressTracker::agreed_backlog() const {
  const auto sampled_at = [](const Replicator& each) { return each.settled_demand().backlog.at; };
  const PerSlot<VirtualTime> points = points_of(sampled_at);
  BacklogSample by_one{.at = round_down(quorum_.reached(points), kBacklogSamplePeriod)};
  BacklogSample by_two = by_one;
  if (by_two.at == VirtualTime{}) return by_two;
  for (const Slot slot : order_) {
    if (points[slot] < by_two.at) continue;
    const BacklogSample own = (*this)[slot].settled_demand().backlog.as_of(by_two.at);
    for (const auto bits : {&BacklogSample::full, &BacklogSample::unread, &BacklogSample::queued,
                            &BacklogSample::standing}) {
      by_two.*bits |= by_one.*bits & own.*bits;
      by_one.*bits |= own.*bits;
    }
  }
  return by_two;
}

size_t ProgressTracker::most_log_kept() const {
  return std::clamp(size_t{snapshot_mib()} << 20, kMaxTailBytes / 2, kMaxKeptBytes);
}

Index ProgressTracker::first_needed(RealTime now) const {
  const SequencerLog& log = shared_.log;
  Index first = reached(quorum_, &Replicator::stored);
  // Spare a living laggard a snapshot, as long as that is cheap.
  if (first > log.first() && log.weight() < most_log_kept()) {
    for (const Slot slot : order_) {
      const Replicator& follower = (*this)[slot];
      if (now - follower.heard_at() < kMaxGap) first = std::min(first, follower.synced());
    }
  }
  return std::min(first, log.last());
}

// A disk that comes back old may hold a snapshot, or a log, from before an upgrade. Its replica
// then waits for a module that etcd let go of when every seat had a later snapshot. A rebuild costs
// that seat its log, so both of the others must hold all of it.
bool ProgressTracker::is_outdated(Slot slot) const {
  const Replicator& seat = (*this)[slot];
  if (!seat.is_stuck() || seat.is_admitted() || !is_seat(slot)) return false;
  return std::ranges::all_of(order_, [&](Slot each) {
    const Replicator& other = (*this)[each];
    return each == slot || !is_seat(each) ||
           (other.is_admitted() && other.stored() > seat.stored() &&
            other.synced() >= seat.status().last);
  });
}

Rebuild ProgressTracker::rebuild_order(Slot slot, RealTime now) const {
  Rebuild order{.at_least = shared_.log.first()};
  std::vector<Slot> able;
  for (const Slot other : order_) {
    const Index stored = (*this)[other].stored();
    if (other != slot && stored > 1 && stored >= order.at_least) able.push_back(other);
  }
  const auto doubts = [&](Slot other) {
    return std::tuple(!(*this)[other].is_admitted(), is_leaving(other), owes_a_sync(other));
  };
  std::ranges::stable_sort(able, {},
                           [&](Slot other) { return std::pair(doubts(other), lag(other, now)); });
  // A learner may have been given up because its first supplier's disk hangs. The next one must not
  // begin with the same.
  if (slot == learner_ && !able.empty()) {
    const auto best = std::ranges::count(able, doubts(able.front()), doubts);
    std::rotate(able.begin(), able.begin() + learners_given_up_ % best, able.begin() + best);
  }
  // A snapshot from before the third format has a hash that a seat can forge. A liar can keep that
  // one within the log's reach, by saying that it lags.
  const SequencerLog& log = shared_.log;
  const auto is_weak = [&](Index index) {
    return !log.contains(index) || log[index].format < Format::kThird;
  };
  if (!able.empty() && !is_weak(reached(quorum_, &Replicator::stored))) {
    while (is_weak(order.at_least)) ++order.at_least;
  }
  for (const Slot other : able) order.suppliers.push_back((*this)[other].member());
  // A snapshot that comes too slowly is also in vain, since the log after it is gone by then.
  // A reserve gives way to a learner, unless that has said that it needs no snapshot.
  const bool gives_way = is_reserve(slot) && !(learner_ && was_learner_ready_);
  order.is_urgent =
      shared_.log.weight() > most_log_kept() / 2 || std::ranges::any_of(order_, [&](Slot each) {
        return !gives_way && is_seat(each) && state(each, now) != ReplicaState::kVoting;
      });
  return order;
}

Replicator::Due ProgressTracker::supervise(Slot slot, RealTime now) {
  if (!(*this)[slot].is_admitted()) stalls_[slot] = {};
  stalls_[slot].observe(state_by_lag(slot, now) == ReplicaState::kSlow, now);
  // Delivery may be waiting for it. If not, it can take the time to get close.
  Duration allowed_lag = all_seats_vote() ? kSlowLag / 3 : kMaxGap / 2;
  if (presumed_[slot]) allowed_lag = kMaxGap;
  if ((*this)[slot].is_following() && is_outdated(slot)) return Replicator::Due::kDismiss;
  note_arrears(slot, now);
  if (hangs_the_guest(slot, now)) {
    TERCET_PROBE("sequencer: gave up a seat that syncs nothing");
    return Replicator::Due::kMarkDown;
  }
  return (*this)[slot].supervise(lag(slot, now), allowed_lag, now);
}

bool ProgressTracker::owes_a_sync(Slot slot) const {
  const Replicator& seat = (*this)[slot];
  if (!is_seat(slot) || !seat.is_admitted()) return false;
  return std::ranges::any_of(order_, [&](Slot each) {
    const Replicator& other = (*this)[each];
    const bool owes_entry = seat.synced() < std::min(seat.sent(), other.synced());
    const bool owes_notice =
        quorum_.next_seats && other.has_noted(notice_) && !seat.has_noted(notice_);
    return is_seat(each) && other.is_admitted() && (owes_entry || owes_notice);
  });
}

// The wait begins when the other seat is heard, so a gateway's own pause is blamed on nobody.
void ProgressTracker::note_arrears(Slot slot, RealTime now) {
  Arrears& arrears = arrears_[slot];
  const Index synced = (*this)[slot].synced();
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
bool ProgressTracker::hangs_the_guest(Slot slot, RealTime now) const {
  if (!quorum_.next_seats) return false;
  const Slots hung = slots_where([&](Slot each) { return now >= arrears_[each].hung_at; });
  return hung[slot] && !Quorum{quorum_.seats}.met_by(admitted() & ~hung);
}

void ProgressTracker::monitor_catch_ups(RealTime now) {
  if (!learner_ && all_seats_vote()) learners_given_up_ = 0;
  // While no replica is ready, nothing says that another host would do better.
  if (admitted().none()) return;
  for (const Slot slot : order_) {
    if (!(*this)[slot].has_caught_up()) (*this)[slot].catch_up().begin(now);
  }
}

RealTime ProgressTracker::next_wake(RealTime now) const {
  RealTime wake = is_held_up(now) ? RealTime::max() : held_up_from_;
  for (const Slot slot : order_) {
    wake = std::min(wake, (*this)[slot].next_wake(is_seat(slot), now));
    if (arrears_[slot].hung_at > now) wake = std::min(wake, arrears_[slot].hung_at);
    if (hold_ups_[slot].is_awaited()) wake = std::min(wake, now + kHoldUpPeriod);
  }
  return wake;
}

// From the snapshot that two seats have stored. What they say of a replay is as of the newest.
bool ProgressTracker::has_little_to_repeat() const {
  const SequencerLog& log = shared_.log;
  const Index stored = std::max(reached(quorum_, &Replicator::stored), Checkpoint{}.index);
  if (!log.contains(stored) || (has_origin_ && stored == Checkpoint{}.index)) return false;
  for (Index index = stored; index <= log.last(); ++index) {
    const bool is_newer = index > stored && log[index].checkpoint && !log[index].compares_only;
    if (is_newer || !log[index].upgrade.empty()) return false;
  }
  return seats_agree([](const GuestDemand& demand) { return !demand.replay_is_long; });
}

// A seat that is down or lags is replaced for that, so it is not awaited in this sense.
void ProgressTracker::watch_hold_ups(std::optional<Index> batch, Slots proposers, RealTime now) {
  using enum HoldUpWatch::Stake;
  const SequencerLog& log = shared_.log;
  const Slots voters = admitted() & quorum_.seats;
  const bool has_quorum = Quorum{quorum_.seats}.met_by(voters);
  hold_ups_.observe_guest((size_t{snapshot_mib()} << 20) + log.weight(), has_quorum, now);
  if (const Index next = pace_.passed() + 1; has_quorum && log.contains(next)) {
    hold_ups_.note_work(now - log.note(next).when);
  }
  const bool has_short_work =
      seats_agree([](const GuestDemand& demand) { return !demand.replay_is_long; });
  for (const Slot slot : order_) {
    Replicator& follower = (*this)[slot];
    const auto is_the_last_of = [&](Slots done) {
      return (quorum_.seats & ~done) == Slots().set(slot);
    };
    const bool is_needed = slot == learner_ ? voters.any() && voters != quorum_.seats
                                            : has_quorum && is_the_last_of(voters);
    const bool builds = (is_needed || (is_standby(slot) && has_quorum)) &&
                        state_by_lag(slot, now) == ReplicaState::kCatchingUp;
    HoldUpWatch::Stake stake = is_seat(slot) && !is_fresh_ ? kNothing : kItsBuild;
    if (is_standby(slot)) stake = kItsStandingBy;
    if (slot == learner_ && builds && !is_learner_light_)
      is_learner_light_ = has_little_to_repeat();
    if (slot == learner_ && is_learner_light_.value_or(false)) stake = kALightBuild;
    if (slot == learner_ && was_learner_ready_ && learners_given_up_ == 0) stake = kAReadyReplica;
    const bool withholds = batch && voters == quorum_.seats && is_the_last_of(proposers) &&
                           follower.executed() >= *batch;
    hold_ups_.observe(slot,
                      {.stake = stake,
                       .is_admitted = follower.is_admitted(),
                       .is_awaited = builds || withholds,
                       .others_vote = is_the_last_of(voters),
                       .has_short_work = has_short_work,
                       .leniency = follower.catch_up().leniency()},
                      now);
  }
}

void ProgressTracker::note_undecided(std::optional<RealTime> sealed_at) {
  held_up_from_ = sealed_at ? *sealed_at + kPatience : RealTime::max();
}

void ProgressTracker::note_unsaved(std::optional<RealTime> sealed_at) {
  if (sealed_at) held_up_from_ = std::min(held_up_from_, *sealed_at + kMaxGap);
}

bool ProgressTracker::leaver_may_recover(RealTime now) const {
  return !is_hurried_ && all_seats_vote() && !is_held_up(now) &&
         state_by_lag(leaver_, now) == ReplicaState::kSlow &&
         stalls_[leaver_].may_pass(lag(leaver_, now), now);
}

bool ProgressTracker::prepare_swap(RealTime now) {
  if (!learner_ || quorum_.next_seats || !(*this)[*learner_].is_admitted()) return false;
  if (leaver_may_recover(now)) return false;
  TERCET_PROBE("sequencer: joint quorum");
  quorum_.next_seats = Slots(quorum_.seats).reset(leaver_).set(*learner_);
  swap_target_ = shared_.log.last();
  return true;
}

void ProgressTracker::give_notice() {
  if (!quorum_.next_seats) return;
  for (const Slot slot : order_) (*this)[slot].give_notice(notice_);
}

// A guest that is down to one seat must still be able to replace the others.
bool ProgressTracker::swap_is_noted() const {
  const Slots noted = slots_where(
      [&](Slot slot) { return replicators_[slot] && (*this)[slot].has_noted(notice_); });
  const bool by_all_that_vote = (admitted() & quorum_.seats & ~noted).none();
  return quorum_.met_by(noted) || (by_all_that_vote && Quorum{*quorum_.next_seats}.met_by(noted));
}

bool ProgressTracker::swap_is_safe() const {
  return quorum_.next_seats && (*this)[*learner_].is_admitted() && swap_is_noted() &&
         reached(Quorum{*quorum_.next_seats}, &Replicator::synced) >= swap_target_;
}

void ProgressTracker::measure_pace(RealTime now) {
  const SequencerLog& log = shared_.log;
  const Index passed = reached(Quorum{quorum_.seats}, &Replicator::executed);
  pace_.advance(passed, log.contains(passed) ? now - log.note(passed).when : 0ns, now);
}

ReplicaState ProgressTracker::state(Slot slot, RealTime now) const {
  if (hold_ups_[slot].is_past_limit()) return ReplicaState::kStalled;
  const ReplicaState state = state_by_lag(slot, now);
  const bool is_between_stalls = state == ReplicaState::kVoting && stalls_[slot].has_lasted(now);
  return is_between_stalls ? ReplicaState::kSlow : state;
}

ReplicaState ProgressTracker::state_by_lag(Slot slot, RealTime now) const {
  if (presumed_[slot] && no_seat_is_down()) {
    return now - presumed_since_ > kSlowToRejoin ? ReplicaState::kSlow : ReplicaState::kVoting;
  }
  const Replicator& follower = (*this)[slot];
  return follower.state(pace_.is_slow(follower.executed(), now), slot == learner_, now);
}

void ProgressTracker::trace_seats(const Timing& timing, const Tracer& tracer) const {
  if (!tracer.enabled()) return;
  trace::Seated seated{shared_.last_session.epoch, timing};
  for (const Slot slot : order_) {
    const HostId& host = (*this)[slot].member().host;
    if (is_seat(slot)) seated.seats.push_back(host);
    if (slot == learner_) seated.learner = host;
    if (quorum_.next_seats.value_or(Slots())[slot]) seated.next_seats.push_back(host);
  }
  tracer.trace(seated);
  for (const Slot slot : order_) {
    const Replicator& follower = (*this)[slot];
    if (is_seat(slot))
      tracer.trace(
          trace::Voting{follower.member().host, follower.is_admitted() || presumed_[slot]});
  }
}

}  // namespace tercet::protocol
