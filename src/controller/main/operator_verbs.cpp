#include "controller/main/operator_verbs.h"

#include <absl/strings/numbers.h>

namespace tercet::controller {
namespace {

RebuildOrder order_of(const api::RebuildRequest& request, const Actor& by) {
  RebuildOrder order{.dry_run = request.dry_run, .by = by, .guest = request.guest};
  for (const std::string& host : request.lost) order.lost.insert({host});
  for (const uint64_t guest : request.force) order.forced.insert({guest});
  return order;
}

}  // namespace

void serve_operator_verbs(ManagementApi& api) {
  Controller& controller = api.controller();
  api.serve(verbs::kMove, [&](auto& call) {
    controller.move(call.name, {call.request.gateway}, call.done, call.by);
  });
  api.serve(verbs::kForceRecovery,
            [&](auto& call) { controller.force_recovery(call.name, call.done, call.by); });
  api.serve(verbs::kDrain,
            [&](auto& call) { controller.drain({call.name}, true, call.done, call.by); });
  api.serve(verbs::kDrainForRoll, [&](auto& call) {
    controller.drain({call.name}, true, call.done, call.by, /*by_roll=*/true);
  });
  api.serve(verbs::kUndrain, [&](auto& call) {
    controller.drain({call.name}, false, call.done, call.by, call.query == verbs::kOnlyRolls);
  });
  api.serve(verbs::kForget, [&](auto& call) { controller.forget(call.name, call.done, call.by); });
  api.serve(verbs::kForgetNeeded, [&](auto& call) {
    controller.forget(call.name, call.done, call.by, /*is_forced=*/true);
  });
  api.serve(verbs::kDiscardKept, [&](auto& call) {
    GuestId guest;
    if (!absl::SimpleAtoi(call.name, &guest.value))
      return call.refuse(400, "give the guest's id, a number: see `tercet status`");
    controller.discard(guest, call.done, call.by);
  });
  api.serve(verbs::kRebuild,
            [&](auto& call) { controller.rebuild(order_of(call.request, call.by), call.done); });
  api.serve(verbs::kSetQuota,
            [&](auto& call) { controller.set_quota(call.name, call.request, call.done, call.by); });
  api.serve(verbs::kQuota, [&](auto& call) {
    const bool asks_for_own = call.name == api::kOwnTenant || call.name == call.tenant;
    if (call.tenant && !asks_for_own) return call.refuse(403, "a tenant sees only its own quota");
    if (!call.tenant && asks_for_own) return call.refuse(400, "name the tenant");
    call.done(controller.quota_of(call.tenant.value_or(call.name)));
  });
}

}  // namespace tercet::controller
