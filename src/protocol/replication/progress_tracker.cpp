#include "protocol/replication/progress_tracker.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/model/seat_change.h"

namespace tercet::protocol {
namespace {

// No client waits for a guest's first start, so it skips the strictest tries.
constexpr unsigned kTriesSkippedAtStart = 2;
// Delivery waits for a seat that has no link, and its replacement must begin in time.
constexpr Duration kLongestRelink = 100ms;

bool answers(const Replicator& follower, RealTime now) {
  return follower.is_following() || now - follower.heard_at() <= kMaxGap;
}

}  // namespace

ProgressTracker::Change ProgressTracker::apply(const Assignment& assignment) {
  const std::vector<Member> members = assignment.members();
  TERCET_CHECK(members.size() <= kSlots);

  Change change;
  const std::optional<Slot> last_learner = learner_;
  change.stood_by = std::exchange(standbys_, {});
  for (const Slot slot : order_) {
    if (std::ranges::count(members, (*this)[slot].member().host, &Member::host) > 0) continue;
    replicators_[slot].reset();
    presumed_.reset(slot);
    unlinked_.reset(slot);
    change.left.set(slot);
  }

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
    order_.push_back(*slot);
    change.seated[*slot] = stays && !seats_before[*slot] && is_seat(*slot);
  }
  change.unseated = seats_before & (change.left | ~quorum_.seats);
  quorum_.zone_mates = mates_of(assignment);

  learner_ = reserve_ = std::nullopt;
  if (change.seated.any()) learners_given_up_ = 0;
  if (last_learner && change.left[*last_learner]) ++learners_given_up_;
  if (assignment.learner) {
    learner_ = order_[assignment.seats.size()];
  } else if (assignment.standby) {
    standbys_.set(order_[assignment.seats.size()]);
  }
  if (assignment.reserve) {
    reserve_ = order_.back();
    standbys_.set(*reserve_);
    name(*assignment.reserve, change);
  }
  if (assignment.extra()) name(*assignment.extra(), change);
  note_pending_change(assignment);
  return change;
}

Slots ProgressTracker::slots_of(const std::vector<HostId>& hosts) const {
  Slots slots;
  for (const HostId& host : hosts) slots.set(find(host).value());
  return slots;
}

MatesByZone ProgressTracker::mates_of(const Assignment& assignment) const {
  const auto [first, second] = by_zone(assignment.zone_mates);
  return {slots_of(first), slots_of(second)};
}

void ProgressTracker::note_pending_change(const Assignment& assignment) {
  after_change_.reset();
  joiner_ = leaver_ = std::nullopt;
  const std::optional<SeatChange> pending = pending_change(assignment);
  if (!pending) return;
  const Assignment after = with_change_made(assignment);
  after_change_ = {.seats = slots_of(after.seat_hosts()), .zone_mates = mates_of(after)};
  notice_ = {assignment.epoch, assignment.version, assignment.seat_hosts(),
             pending->leaver.value_or(HostId{}), pending->joiner.value_or(Member{}).host};
  if (pending->leaver) leaver_ = find(notice_.leaver);
  if (pending->joiner) joiner_ = find(notice_.learner);
}

// A standby that becomes the learner starts a new session, and so must catch up with the log as it
// is now, like any other newcomer.
void ProgressTracker::name(const Learner& extra, Change& change) {
  const Slot slot = find(extra.member.host).value();
  Replicator& follower = (*this)[slot];
  const bool stood_by = change.stood_by[slot];
  if (follower.named_in() == extra.named_in && is_standby(slot) == stood_by) return;
  if (follower.named_in() != 0) change.moved.set(slot);
  follower.set_named_in(extra.named_in);
  CatchUpMonitor monitor(learners_given_up_);
  if (stood_by && slot == learner_) monitor.carry_over(follower.catch_up());
  follower.catch_up() = monitor;
  change.named.set(slot);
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

// With four seats, one's link may be reset while another is still presumed from a handover. That
// one stays so, and neither has longer than it would have had alone.
void ProgressTracker::presume_voting(Slots seats, RealTime since) {
  presumed_since_ = presumed_.any() ? std::min(presumed_since_, since) : since;
  presumed_ |= seats;
}

bool ProgressTracker::stop_presuming(Slot slot) {
  return std::exchange(presumed_, Slots(presumed_).reset(slot))[slot];
}

void ProgressTracker::note_unlinked(Slot slot, RealTime now) {
  TERCET_CHECK(presumed_[slot]);
  if ((unlinked_ & presumed_).none()) unlinked_since_ = now;
  unlinked_.set(slot);
}

bool ProgressTracker::awaits_an_unlinked_seat() const {
  return (unlinked_ & presumed_).any() &&
         !are_enough_to_decide(admitted() | (presumed_ & ~unlinked_));
}

bool ProgressTracker::has_long_been_unlinked(Slot slot, RealTime now) const {
  return (unlinked_ & presumed_)[slot] && now - unlinked_since_ > kLongestRelink;
}

bool ProgressTracker::no_seat_is_down() const {
  const Slots voters = admitted();
  return are_enough_to_decide(voters | presumed_) && quorum_.before_change().met_by(voters);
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

// A standby, or a disk that comes back old, may hold a snapshot or a log from before an upgrade.
// Its replica then waits for a module that was deleted when every seat had a later snapshot. A
// rebuild costs it its log, so enough other seats to save an entry must hold all of that.
bool ProgressTracker::is_outdated(Slot slot) const {
  const Replicator& follower = (*this)[slot];
  if (!follower.is_stuck() || follower.has_caught_up()) return false;
  const Slots others = Slots(quorum_.seats).reset(slot);
  const Slots ahead = slots_where([&](Slot each) {
    if (!others[each]) return false;
    const Replicator& other = (*this)[each];
    return other.is_admitted() && other.stored() > follower.stored() &&
           other.synced() >= follower.status().last;
  });
  return ahead == others || quorum_.before_change().met_by(ahead);
}

void ProgressTracker::monitor_catch_ups(RealTime now) {
  if (!learner_ && all_seats_vote()) learners_given_up_ = 0;
  // While no replica is ready, nothing says that another host would do better.
  if (admitted().none()) return;
  for (const Slot slot : order_) {
    if (!(*this)[slot].has_caught_up()) (*this)[slot].catch_up().begin(now);
  }
}

void ProgressTracker::require_joint_quorum() {
  TERCET_CHECK(after_change_ && (!joiner_ || (*this)[*joiner_].is_admitted()));
  quorum_.next_seats = after_change_->seats;
  quorum_.next_zone_mates = after_change_->zone_mates;
}

void ProgressTracker::measure_pace(RealTime now) {
  const SequencerLog& log = shared_.log;
  const Index passed = reached(Quorum{quorum_.seats}, &Replicator::executed);
  pace_.advance(passed, log.contains(passed) ? now - log.note(passed).when : 0ns, now);
}

void ProgressTracker::trace_seats(const Timing& timing, const Tracer& tracer) const {
  if (!tracer.enabled()) return;
  trace::Seated seated{shared_.last_session.epoch, timing};
  const auto hosts_of = [&](const MatesByZone& mates) {
    std::vector<HostId> hosts;
    for (const Slots zone : {mates.first, mates.second}) {
      for (const Slot slot : order_) {
        if (zone[slot]) hosts.push_back((*this)[slot].member().host);
      }
    }
    return hosts;
  };
  for (const Slot slot : order_) {
    const HostId& host = (*this)[slot].member().host;
    if (is_seat(slot)) seated.seats.push_back(host);
    if (slot == joiner_) seated.learner = host;
    if (quorum_.next_seats.value_or(Slots())[slot]) seated.next_seats.push_back(host);
  }
  if ((quorum_.zone_mates.all() | quorum_.next_zone_mates.all()).any())
    tracer.trace(trace::ZoneMates{hosts_of(quorum_.zone_mates), hosts_of(quorum_.next_zone_mates)});
  tracer.trace(seated);
  for (const Slot slot : order_) {
    const Replicator& follower = (*this)[slot];
    if (is_seat(slot))
      tracer.trace(
          trace::Voting{follower.member().host, follower.is_admitted() || presumed_[slot]});
  }
}

}  // namespace tercet::protocol
