#include "controller/reconcile/gateway_reconciler.h"

#include "common/base/hash.h"
#include "common/base/replication.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using Cause = Handover::Cause;

std::string_view describe(Cause cause) {
  switch (cause) {
    case Cause::kPlanned:
    case Cause::kOrdered:
      return "as planned";
    case Cause::kGatewayGone:
      return "since that process is gone";
    case Cause::kGatewayRestarted:
      return "since that process has a successor";
    case Cause::kDeposed:
      return "since a host knows of a later epoch";
    case Cause::kCutOff:
      return "since it cannot reach hosts that are up";
    case Cause::kStopWithdrawn:
      return "since it is not stopped after all";
  }
  return {};
}

}  // namespace

GatewayReconciler::GatewayReconciler(const cluster::Context& context, ClusterState& state,
                                     Health& health, FailureDetector& detector,
                                     RepairQueue& repairs)
    : context_(context),
      state_(state),
      health_(health),
      detector_(detector),
      repairs_(repairs),
      rebalancer_([&context] { return checksum(context.loop.random_bytes(8)); }) {}

void GatewayReconciler::on_gateway_changed(const GatewayId& id) {
  place_orphans_at_ = context_.loop.now();
  missed_.erase(id);
  rebalancer_.on_gateway_changed(state_.observe(health_), id);
}

void GatewayReconciler::review(const Guest& guest) {
  repair(review_gateway(state_.observe(health_), guest));
}

void GatewayReconciler::on_unreached(const GatewayId& id, const std::vector<HostId>& hosts) {
  const Observation seen = state_.observe(health_);
  health_.hear_of_unreached(id, hosts, seen.now);
  for (const HostId& host : hosts) {
    if (!health_.is_path_broken(id, host)) continue;
    for (const GuestId each : state_.guests_on(host)) {
      const Guest& guest = *state_.find(each);
      if (guest.assignment().gateway == id) repair(review_paths(seen, guest));
    }
  }
}

void GatewayReconciler::repair(const std::optional<Handover>& handover) {
  if (!handover || repairs_.room() == 0) return;
  repairs_.begin(*state_.find(handover->guest), context_.loop.now());
  apply(*handover);
}

void GatewayReconciler::move(const Guest& guest, const GatewayId& to, Cause cause) {
  const Assignment& assignment = guest.assignment();
  moves_[guest.id()] = {to, assignment.epoch, context_.loop.now() + timings::kQuiesceLimit, cause};
  detector_.send(Role::kGateway, assignment.gateway.value,
                 cluster::Quiesce{guest.id(), assignment.epoch});
}

// Whoever asked for it, a quiesced guest needs a new epoch.
void GatewayReconciler::on_quiesced(const Guest& guest) {
  const Observation seen = state_.observe(health_);
  const auto move = moves_.extract(guest.id());
  const bool as_planned = move && seen.takes_guests_of(move.mapped().to, guest.tenant());
  const auto to = as_planned ? move.mapped().to : choose_next_gateway(seen, guest);
  const bool is_ordered = (move && move.mapped().cause == Cause::kOrdered) ||
                          health_.is_leaving(guest.assignment().gateway);
  if (to) return apply({guest.id(), *to, is_ordered ? Cause::kOrdered : Cause::kPlanned});
  if (move) moves_[guest.id()] = move.mapped();  // It is tried again until a gateway will do.
}

void GatewayReconciler::hand_back(const Guest& guest) {
  place_orphans_at_ = context_.loop.now();
  const GatewayId own = guest.assignment().gateway;
  const auto record = state_.gateways().find(own);
  if (record == state_.gateways().end() || !record->second.may_serve(guest.tenant())) return;
  apply({guest.id(), own, Cause::kStopWithdrawn});
}

void GatewayReconciler::tick() {
  const Observation seen = state_.observe(health_);
  if (seen.now >= place_orphans_at_) {
    const OrphanPlan plan = place_orphans(seen, repairs_.room());
    repairs_.set_orphans_waiting(plan.is_cut_short);
    place_orphans_at_ = plan.ask_again_at;
    for (const Handover& handover : plan.handovers) repair(handover);
  }
  finish_overdue_moves();
  ask_those_cut_off();
  std::vector<GatewayRebalancer::Move> under_way;
  under_way.reserve(moves_.size());
  for (const auto& [guest, pending] : moves_) under_way.push_back({guest, pending.to});
  if (const auto next = rebalancer_.poll(seen, under_way))
    move(*state_.find(next->guest), next->to, Cause::kPlanned);
}

void GatewayReconciler::finish_overdue_moves() {
  for (auto next = moves_.begin(); next != moves_.end();) {
    const auto [id, move] = *next++;
    const Guest* guest = state_.find(id);
    if (!guest || guest->assignment().epoch != move.from) {
      moves_.erase(id);
    } else if (context_.loop.now() > move.deadline) {
      on_quiesced(*guest);
    }
  }
}

// A gateway with no guest has no link to any host, so nothing else would show that it is mended.
void GatewayReconciler::ask_those_cut_off() {
  if (context_.loop.now() < ask_at_) return;
  ask_at_ = context_.loop.now() + timings::kReachPeriod;
  for (const auto& [id, hosts] : missed_) {
    const cluster::PingHosts question{hosts_to_reach(id)};
    if (!question.hosts.empty()) detector_.send(Role::kGateway, id.value, question);
  }
}

// Those that it missed, or if all of them are gone, a few others. None if it is too soon to ask.
std::vector<Member> GatewayReconciler::hosts_to_reach(const GatewayId& id) const {
  std::vector<Member> hosts;
  const auto missed = missed_.find(id);
  if (missed == missed_.end() || health_.cut_off_at(id)) return hosts;
  std::vector<Member> others;
  for (const auto& [host, record] : state_.hosts()) {
    if (!health_.is_up(host)) continue;
    if (missed->second.contains(host)) {
      hosts.push_back(state_.member_on(host));
    } else if (others.size() < kSeats) {
      others.push_back(state_.member_on(host));
    }
  }
  return hosts.empty() ? others : hosts;
}

void GatewayReconciler::on_reach(const GatewayId& id, const cluster::PingHosts& answer) {
  if (answer.hosts.empty() || answer.hosts != hosts_to_reach(id)) return;
  context_.log(fmt::format("gateway {} reaches its hosts again", id));
  missed_.erase(id);
  rebalancer_.on_gateway_mended(id);
}

void GatewayReconciler::apply(const Handover& handover) {
  const Guest& guest = *state_.find(handover.guest);
  if (guest.is_being_stopped) return;
  context_.log(fmt::format("{}: from {} to {}, {}", guest.name(), guest.assignment().gateway,
                           handover.to, describe(handover.cause)));
  if (handover.cause == Cause::kCutOff) {
    rebalancer_.on_gateway_cut_off(guest.assignment().gateway);
    const std::vector<HostId> tried = health_.hosts_tried_for(guest);
    missed_[guest.assignment().gateway].insert(tried.begin(), tried.end());
    health_.hear_of_cut_off(guest.assignment().gateway, context_.loop.now());
  }
  state_.hand_over(guest.id(), handover.to, describe_takeover(state_.observe(health_), handover));
}

}  // namespace tercet::controller
