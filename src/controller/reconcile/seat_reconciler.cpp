#include "controller/reconcile/seat_reconciler.h"

#include <algorithm>

#include "common/base/probe.h"
#include "common/model/seat_change.h"
#include "controller/policy/heat_policy.h"
#include "controller/policy/host_ranking.h"
#include "controller/policy/standby_policy.h"

namespace tercet::controller {
namespace {

using namespace seat_action;

std::string_view describe(Need need) {
  switch (need) {
    case Need::kNone:
    case Need::kPlanned:
      return "is to be left";
    case Need::kLate:
      return "is late";
    case Need::kSlow:
      return "is slow";
    case Need::kStuck:
      return "does not catch up";
    case Need::kSilent:
    case Need::kAwaited:
      return "is silent";
    case Need::kDown:
      return "is down";
  }
  return {};
}

std::string_view describe(Storm::Phase phase) {
  switch (phase) {
    case Storm::Phase::kCalm:
      return "the storm is over";
    case Storm::Phase::kRaging:
      return "a storm: many nodes look slow at once, so only what pauses a guest is repaired";
    case Storm::Phase::kLasting:
      return "the storm lasts, so seats are repaired again, one a second";
    case Storm::Phase::kClearing:
      return "the storm is clearing: all is repaired, but nothing is balanced yet";
  }
  return {};
}

Member& seat_on(Assignment& assignment, const HostId& host) {
  return *std::ranges::find(assignment.seats, host, &Member::host);
}

}  // namespace

// Why an earlier leader added a learner is not known. If its seat does well, it is not needed.
SeatReconciler::SeatReconciler(const cluster::Context& context, ClusterState& state, Health& health,
                               Defragmenter& defragmenter, StandbyKeeper& standbys,
                               RepairQueue& repairs, const Successions& successions)
    : context_(context),
      state_(state),
      health_(health),
      defragmenter_(defragmenter),
      standbys_(standbys),
      repairs_(repairs),
      successions_(successions) {
  for (const auto& [id, guest] : state.guests()) {
    if (const auto& learner = guest.assignment().learner) {
      troubled_[id].stand_in = learner->member.host;
      repairs.begin(guest, context.loop.now());
    }
  }
}

void SeatReconciler::review(const std::vector<GuestId>& guests) {
  for (const GuestId id : guests) {
    health_.hear(*state_.find(id), context_.loop.now());
    reconcile(id);
  }
  preemption_.reset();
  // After a lost zone there are thousands to go through, and a swap in nearly every report.
  if (freed_room_ && !repairs_.is_congested()) tick();
}

void SeatReconciler::review_later(const std::vector<GuestId>& guests) {
  for (const GuestId id : guests) troubled_.try_emplace(id);
}

// All guests are heard before any is decided for, or the first would be moved in a storm.
void SeatReconciler::assess() {
  for (const auto& [id, history] : troubled_) {
    if (repairs_.is_waiting(id)) continue;  // Its reports still repeat what it has to say.
    if (const Guest* guest = state_.find(id)) health_.hear(*guest, context_.loop.now());
  }
  const Storm::Phase before = health_.storm();
  health_.assess(state_.gateways(), state_.guests(), context_.loop.now());
  if (health_.storm() != before) context_.log(std::string(describe(health_.storm())));
}

void SeatReconciler::tick() {
  freed_room_ = false;
  if (health_.storm() == Storm::Phase::kLasting) pass_turn();
  while (const std::optional<GuestId> id = repairs_.pop()) reconcile(*id);
  for (auto next = troubled_.begin(); next != troubled_.end();) {
    const GuestId id = next++->first;
    if (!repairs_.is_waiting(id)) reconcile(id);
  }
  keep_headroom();
  preemption_.reset();
}

void SeatReconciler::pass_turn() {
  const Observation seen = state_.observe(health_);
  std::set<Tenant> waiting;
  for (const auto& [id, history] : troubled_) {
    const Guest* guest = seen.find(id);
    if (guest && !guest->assignment().learner && neediest_seat(seen, *guest).need != Need::kNone) {
      waiting.insert(guest->tenant());
    }
  }
  budget_.pass_turn(waiting, seen.now);
}

void SeatReconciler::keep_headroom() {
  const Observation seen = state_.observe(health_);
  if (seen.now < next_heat_review_at_) return;
  next_heat_review_at_ = seen.now + timings::kBalanceRound;
  state_.fleet().set_warm(find_warm_hosts(seen));
  const auto relief = seen.now < next_relief_at_ ? std::nullopt : choose_relief(seen, budget_);
  if (!relief) return;
  next_relief_at_ = seen.now + timings::kReliefGap;
  const Guest& guest = *state_.find(relief->guest);
  context_.log(fmt::format("{}: {} is hot, building a replica on {}", guest.name(), relief->from,
                           relief->to));
  budget_.charge_for_a_late_seat(guest.tenant(), state_.guests_of(guest.tenant()), guest.id(),
                                 seen.now);
  Assignment assignment = guest.assignment();
  assignment.learner = {state_.member_on(relief->to), relief->from};
  reassign(guest, std::move(assignment));
}

void SeatReconciler::reconcile(GuestId id) {
  const Observation seen = state_.observe(health_);
  const Guest* guest = seen.find(id);
  ReplacementHistory& history = troubled_[id];
  unplaced_.erase(id);
  repairs_.withdraw(id);
  if (!guest || is_at_rest(seen, *guest, history)) {
    troubled_.erase(id);
    return;
  }
  for (const HostId& host : failed_builds(seen, *guest, history)) {
    health_.hear_of_failed_build(*guest, host, seen.now);
    history.build_failed = true;
    if (!guest->assignment().fresh) history.failed_hosts.insert(host);
  }
  if (must_wait_for_its_turn(seen, *guest)) return;
  take_room_for_forgotten_seat(*guest);
  SeatAction action = decide_seats(seen, *guest, history, budget_);
  if (const auto* seek = std::get_if<SeekRoom>(&action)) {
    const StandbyKeeper::Room room = take_room_of_standbys(*guest, seek->wanted);
    if (room == StandbyKeeper::Room::kComing) return;
    if (room == StandbyKeeper::Room::kMade || preempt_for(*guest, seek->wanted))
      action = decide_seats(seen, *guest, history, budget_);
  }
  std::visit([&](const auto& chosen) { apply(*guest, chosen); }, action);
}

// A guest that has a learner may give it up, swap it or change it, and none of that adds a build.
// Nor does calling on a standby. To retire a seat takes only records, but a lost zone's would hold
// up those of the guests that need a gateway.
bool SeatReconciler::must_wait_for_its_turn(const Observation& seen, const Guest& guest) {
  using enum RepairQueue::Harm;
  if (guest.assignment().extra() || guest.assignment().fresh || !guest.current_report() ||
      guest.assignment().retiring || guest.report->wants_swap)
    return false;
  if (find_seat_to_retire(seen, guest))
    return guest.is(GuestState::kServing) && !repairs_.admit_or_enqueue(guest, kCanWait);
  if (can_wait_for_its_bad_seat(seen, guest)) return false;
  const SeatNeed wanted = neediest_seat(seen, guest);
  if (wanted.need == Need::kNone) return false;
  const bool is_lost = !health_.is_up(wanted.seat) || health_.is_overdue(wanted.seat);
  return !repairs_.admit_or_enqueue(guest, !wanted.is_urgent() ? kCanWait
                                           : is_lost           ? kHostIsLost
                                                               : kGuestIsPaused);
}

// A fourth replica is for a fault that may come, and this one is here.
StandbyKeeper::Room SeatReconciler::take_room_of_standbys(const Guest& guest,
                                                          const SeatNeed& wanted) {
  const Observation seen = state_.observe(health_);
  return standbys_.make_way(seen.fleet.footprint(guest.id()), [&] {
    const auto place = find_host(seen, guest, last_resort(seen, guest, wanted), wanted.is_urgent());
    return place ? std::vector{*place} : std::vector<placement::Place>();
  });
}

// A search for a learner leaves out the forgotten host, which may be the only one that will do.
void SeatReconciler::take_room_for_forgotten_seat(const Guest& guest) {
  const Observation seen = state_.observe(health_);
  if (!guest.current_report() || guest.assignment().learner) return;
  for (const HostId& seat : guest.assignment().forgotten) {
    const auto place = seen.fleet.find(seat);
    if (!place || !seen.fleet.host(*place).open) continue;
    const auto search = [&] {
      const bool will_do = can_be_learner(seen.fleet, seen.replacing(guest, seat), *place);
      return will_do ? std::vector{*place} : std::vector<placement::Place>();
    };
    const bool has_a_host = !search().empty() || find_sound_standby(seen, guest) ||
                            may_retire(seen.fleet, guest, seat) ||
                            find_host(seen, guest, seen.replacing(guest, seat), true);
    if (!has_a_host &&
        standbys_.make_way(seen.fleet.footprint(guest.id()), search) != StandbyKeeper::Room::kNone)
      return;
  }
}

bool SeatReconciler::preempt_for(const Guest& guest, const SeatNeed& wanted) {
  const Observation seen = state_.observe(health_);
  if (!preemption_) preemption_.emplace(seen, troubled_);
  const auto other = preemption_->choose(seen, guest, troubled_.at(guest.id()), wanted);
  if (!other) return false;
  TERCET_PROBE("controller: preempted a learner");
  apply(*state_.find(*other), DropLearner{});
  return true;
}

void SeatReconciler::apply(const Guest& guest, const FinishStart&) {
  if (!successions_.may_start(guest)) return;
  Assignment assignment = guest.assignment();
  assignment.fresh = false;
  troubled_.at(guest.id()).build_failed = false;
  reassign(guest, std::move(assignment));
}

void SeatReconciler::apply(const Guest& guest, const MoveFreshSeat& move) {
  context_.log(
      fmt::format("{}: {} did not start it, so {} will", guest.name(), move.from, move.to));
  Assignment assignment = guest.assignment();
  seat_on(assignment, move.from) = state_.member_on(move.to);
  ++assignment.epoch.value;
  reassign(guest, std::move(assignment));
}

void SeatReconciler::apply(const Guest& guest, const Reinstate& reinstate) {
  state_.reinstate(guest.id(), reinstate.seat);
}

void SeatReconciler::apply(const Guest& guest, const AddLearner& add) {
  const bool stood_by = stands_by_on(guest, add.host);
  if (stood_by) TERCET_PROBE("controller: called on a standby");
  context_.log(fmt::format("{}: {} {}, {} on {}", guest.name(), add.serves.seat,
                           describe(add.serves.need),
                           stood_by ? "calling the standby" : "building a replica", add.host));
  const RealTime now = context_.loop.now();
  if (!stood_by) repairs_.begin(guest, now);
  if (add.paid_from) budget_.charge(*add.paid_from, now);
  if (add.serves.need == Need::kLate) {
    budget_.charge_for_a_late_seat(guest.tenant(), state_.guests_of(guest.tenant()), guest.id(),
                                   now);
    health_.hear_of_late_seat(guest, add.serves.seat, now);
  }
  ReplacementHistory& history = troubled_.at(guest.id());
  if (add.paid_from && add.serves.need == Need::kSlow) history.left_slow_seat_at = now;
  history.stand_in = add.serves.need >= Need::kSlow ? std::optional(add.host) : std::nullopt;
  history.doubted_in = guest.assignment().epoch;
  history.learner_alone_until = now + timings::kLearnerHeadStart;
  history.learner_added_at = now;
  history.learners_given_up += guest.assignment().learner.has_value();
  Assignment assignment = guest.assignment();
  assignment.learner = {state_.member_on(add.host), add.serves.seat};
  assignment.reserve.reset();  // It is that host, or else was not fit to be.
  if (add.vacates) {
    TERCET_PROBE("controller: vacated a seat");
    seat_on(assignment, add.serves.seat).address.clear();
  }
  reassign(guest, std::move(assignment));
}

void SeatReconciler::apply(const Guest& guest, const RetargetLearner& retarget) {
  Assignment assignment = guest.assignment();
  assignment.learner->replaces = retarget.seat;
  // That seat may yet recover, and then keeps its place like any other.
  troubled_.at(guest.id()).stand_in = assignment.learner->member.host;
  reassign(guest, std::move(assignment));
}

// If the learner would be lost by it, a broken reserve could end an honest build with a word.
void SeatReconciler::apply(const Guest& guest, const OvertakeLearner&) {
  constexpr unsigned kMostDoublings = 10;
  const placement::Footprint& has = state_.fleet().footprint(guest.id());
  if (has.vacated || !spreads_after_swap(state_.fleet(), {guest.id()}, *has.learner)) return;
  TERCET_PROBE("controller: a reserve overtook a learner");
  Assignment assignment = guest.assignment();
  Learner &learner = *assignment.learner, &reserve = *assignment.reserve;
  context_.log(fmt::format("{}: {} is ready before {}", guest.name(), reserve.member.host,
                           learner.member.host));
  std::swap(learner.member, reserve.member);
  std::swap(learner.named_in, reserve.named_in);
  ReplacementHistory& history = troubled_.at(guest.id());
  history.learner_alone_until =
      context_.loop.now() +
      timings::kLearnerHeadStart * (1 << std::min(history.overtakings++, kMostDoublings));
  if (history.stand_in) history.stand_in = learner.member.host;
  reassign(guest, std::move(assignment));
}

void SeatReconciler::apply(const Guest& guest, const Retire& retire) {
  if (retire.seat) {
    const Need need = need_of(state_.observe(health_), guest, *retire.seat).need;
    const bool is_well = guest.replica_on(*retire.seat).state == ReplicaState::kVoting;
    context_.log(fmt::format("{}: {} {}, retiring its seat", guest.name(), *retire.seat,
                             describe(is_well || need >= Need::kSlow ? need : Need::kStuck)));
    repairs_.begin(guest, context_.loop.now());
    // So that the same host is not the first choice for the standby.
    if (!is_well) health_.hear_of_late_seat(guest, *retire.seat, context_.loop.now());
  }
  Assignment assignment = guest.assignment();
  assignment.retiring = retire.seat;
  reassign(guest, std::move(assignment));
}

void SeatReconciler::apply(const Guest& guest, const RecordChange&) {
  const Assignment& assignment = guest.assignment();
  if (assignment.retiring) {
    TERCET_PROBE("controller: retired one of four seats");
    context_.log(fmt::format("{}: goes on without {}", guest.name(), *assignment.retiring));
    freed_room_ = true;
  } else if (assignment.standby) {
    TERCET_PROBE("controller: gave a standby the fourth seat");
    context_.log(
        fmt::format("{}: {} takes a fourth seat", guest.name(), assignment.standby->member.host));
  }
  reassign(guest, with_change_made(assignment));
}

void SeatReconciler::apply(const Guest& guest, const PromoteLearner&) {
  const Learner& promoted = *guest.assignment().learner;
  context_.log(fmt::format("{}: {} takes the seat of {}", guest.name(), promoted.member.host,
                           promoted.replaces));
  if (guest.assignment().has_four_seats()) TERCET_PROBE("controller: swapped one of four seats");
  ReplacementHistory& history = troubled_.at(guest.id());
  history.build_failed = false;
  history.overtakings = 0;
  history.failed_hosts.clear();
  history.learners_given_up = 0;
  history.stand_in.reset();
  freed_room_ = true;
  reassign(guest, with_change_made(guest.assignment()));
}

void SeatReconciler::apply(const Guest& guest, const DropLearner&) {
  Assignment assignment = guest.assignment();
  context_.log(fmt::format("{}: giving up the replica on {}", guest.name(),
                           assignment.learner->member.host));
  assignment.learner.reset();
  troubled_.at(guest.id()).stand_in.reset();
  reassign(guest, std::move(assignment));
}

void SeatReconciler::apply(const Guest& guest, const KeepAsStandby&) {
  TERCET_PROBE("controller: kept a learner as a standby");
  Assignment assignment = guest.assignment();
  assignment.standby = {assignment.learner->member};
  assignment.learner = assignment.reserve = std::nullopt;
  context_.log(fmt::format("{}: {} stands by", guest.name(), assignment.standby->member.host));
  troubled_.at(guest.id()).stand_in.reset();
  reassign(guest, std::move(assignment));
}

void SeatReconciler::apply(const Guest& guest, const SeekRoom& seek) {
  unplaced_[guest.id()] = seek.wanted;
  hurry_learners_ahead_of(guest, seek.wanted);
  if (const auto goal = room_to_make(state_.observe(health_), guest, seek.wanted)) {
    defragmenter_.ask(guest.tenant(), *goal);
  }
}

// Two guests may share only one host, so those that leave the same host for the same spare one must
// do so in turn. A learner that waits for its leaver to recover until the last moment would leave
// the next no time for a long build.
void SeatReconciler::hurry_learners_ahead_of(const Guest& guest, const SeatNeed& wanted) {
  constexpr uint16_t kLongBuildMib = 16;
  if (wanted.need < Need::kSlow || !guest.report || guest.report->snapshot_mib < kLongBuildMib)
    return;
  for (const GuestId id : state_.fleet().guests_on(wanted.seat)) {
    const Guest& ahead = *state_.find(id);
    const std::optional<Learner>& learner = ahead.assignment().learner;
    if (!learner || learner->replaces != wanted.seat ||
        ahead.assignment().hurried_learner == learner->named_in) {
      continue;
    }
    Assignment assignment = ahead.assignment();
    assignment.hurried_learner = learner->named_in;
    reassign(ahead, std::move(assignment));
  }
}

void SeatReconciler::reassign(const Guest& guest, Assignment assignment) {
  preemption_.reset();
  state_.reassign(guest.id(), std::move(assignment));
}

std::string SeatReconciler::obstacle(const Guest& guest) const {
  if (repairs_.is_waiting(guest.id())) return "its repair waits for those of other guests";
  const auto found = unplaced_.find(guest.id());
  if (found == unplaced_.end()) return {};
  const SeatNeed& wanted = found->second;
  const placement::Replacement replacement = last_resort(state_.observe(health_), guest, wanted);
  if (can_replace(state_.fleet(), replacement)) return {};
  return fmt::format("no host can take over from {}: {}", wanted.seat,
                     explain(state_.fleet(), replacement));
}

}  // namespace tercet::controller
