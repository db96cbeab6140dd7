#include "controller/reconcile/token_waiters.h"

#include <fmt/format.h>

#include "cluster/records/token_not_in_force.h"

namespace tercet::controller {
namespace {

// Several times what it takes to give the guest to another gateway.
constexpr Duration kTokenInForceLimit = 10s;

}  // namespace

void TokenWaiters::add(GuestId guest, uint64_t version, Done<> done) {
  waiters_.push_back(
      {guest, version, routes_revision_, loop_.now() + kTokenInForceLimit, std::move(done)});
}

void TokenWaiters::poll() {
  std::list<Waiter> ended;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (loop_.now() >= waiter->until || find_laggards(*waiter).empty())
      ended.splice(ended.end(), waiters_, waiter);
  }
  for (const Waiter& waiter : ended) answer(waiter);
}

void TokenWaiters::fail_all() {
  for (const Waiter& waiter : std::exchange(waiters_, {})) answer(waiter);
}

// A gateway that has fallen silent counts too, since one that is cut off looks the same.
std::vector<std::string> TokenWaiters::find_laggards(const Waiter& waiter) const {
  const Guest* guest = state_.find(waiter.guest);
  if (!guest) return {};
  const bool has_reported = guest->report && guest->report->version >= waiter.version;
  // With the log it has the hosts' promise to hear no earlier gateway.
  if (has_reported && !guest->is(GuestState::kRecovering) && !guest->is(GuestState::kDeposed))
    return {};
  std::vector<std::string> laggards;
  for (const auto& [id, gateway] : state_.gateways()) {
    const bool has_it =
        gateway.incarnation == guest->assignment().gateway_incarnation
            ? has_reported
            : detector_.status_of(Role::kGateway, id.value).followed >= waiter.revision;
    if (!has_it && !detector_.has_ended(Role::kGateway, id.value)) laggards.push_back(id.value);
  }
  return laggards;
}

void TokenWaiters::answer(const Waiter& waiter) const {
  const std::vector<std::string> laggards = find_laggards(waiter);
  if (laggards.empty()) return waiter.done({});
  waiter.done(refuse(Refusal::Kind::kUnavailable,
                     "{} {} may not have it yet, and may still take the "
                     "earlier token. It is in force once a gateway that is up serves {}: see "
                     "`tercet status`",
                     cluster::kTokenIsOnlyStored, fmt::join(laggards, ", "),
                     state_.find(waiter.guest)->name()));
}

}  // namespace tercet::controller
