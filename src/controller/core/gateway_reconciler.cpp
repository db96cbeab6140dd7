#include "controller/core/gateway_reconciler.h"

#include "common/base/hash.h"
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
                                     Health& health, FailureDetector& detector)
    : context_(context),
      state_(state),
      health_(health),
      detector_(detector),
      rebalancer_([&context] { return checksum(context.loop.random_bytes(8)); }) {}

void GatewayReconciler::on_gateway_changed(const GatewayId& id) {
  place_orphans_at_ = context_.loop.now();
  rebalancer_.on_gateway_changed(state_.observe(health_), id);
}

void GatewayReconciler::review(const Guest& guest) {
  if (const auto handover = review_gateway(state_.observe(health_), guest)) apply(*handover);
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
  const auto to = as_planned ? move.mapped().to
                             : choose_gateway(seen, guest.tenant(), guest.assignment().seats);
  const bool is_ordered = (move && move.mapped().cause == Cause::kOrdered) ||
                          health_.is_leaving(guest.assignment().gateway);
  if (to) apply({guest.id(), *to, is_ordered ? Cause::kOrdered : Cause::kPlanned});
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
    const OrphanPlan plan = place_orphans(seen);
    place_orphans_at_ = plan.ask_again_at;
    for (const Handover& handover : plan.handovers) apply(handover);
  }
  finish_overdue_moves();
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

void GatewayReconciler::apply(const Handover& handover) {
  const Guest& guest = *state_.find(handover.guest);
  if (guest.is_being_stopped) return;
  context_.log(fmt::format("{}: from {} to {}, {}", guest.name(), guest.assignment().gateway,
                           handover.to, describe(handover.cause)));
  if (handover.cause == Cause::kCutOff) {
    rebalancer_.on_gateway_cut_off(guest.assignment().gateway);
    health_.hear_of_cut_off(guest.assignment().gateway, context_.loop.now());
  }
  state_.hand_over(guest.id(), handover.to, describe_takeover(state_.observe(health_), handover));
}

}  // namespace tercet::controller
