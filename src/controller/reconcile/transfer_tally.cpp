#include "controller/reconcile/transfer_tally.h"

#include <algorithm>

#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

// More than any honest host has, and too little for a sum to overflow.
constexpr uint32_t kMostWeight = 1 << 14;

}  // namespace

void TransferTally::hear(const HostId& from, const cluster::TransferWeight& transfers) {
  const std::string* machine = state_.fleet().machine_of(from);
  if (!machine) return;
  const RealTime now = loop_.now();
  std::map<HostId, Claim>& claims = machines_[*machine];
  claims[from] = {std::min(transfers.weight, kMostWeight), now};
  std::erase_if(claims, [&](const auto& entry) {
    return entry.second.weight == 0 || now - entry.second.heard_at > timings::kTransfersRemembered;
  });
  uint32_t total = 0;
  for (const auto& [host, claim] : claims) total += claim.weight;
  for (const auto& [host, claim] : claims) {
    detector_.send(Role::kHost, host.value, cluster::TransferWeight{total - claim.weight});
  }
  if (claims.empty()) machines_.erase(*machine);
}

}  // namespace tercet::controller
