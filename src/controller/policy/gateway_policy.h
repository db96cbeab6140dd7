// Which gateway a guest goes to when it needs one, and when it needs another. For the moves that
// nothing forces, see gateway_rebalancer.h.
#pragma once

#include <optional>
#include <vector>

#include "controller/policy/observation.h"

namespace tercet::controller {

// A new epoch on `to`, at once.
struct Handover {
  enum class Cause {
    kPlanned,  // To even out the load.
    kOrdered,  // An operator has moved the guest, or is stopping its gateway.
    kGatewayGone,
    kGatewayRestarted,
    kDeposed,  // A host knows of a later epoch.
    kCutOff,   // Its gateway cannot reach hosts that are up.
    kStopWithdrawn,
  };

  GuestId guest;
  GatewayId to;
  Cause cause = Cause::kPlanned;

  // Whether no host or tenant can bring it about. They can depose a gateway or seem cut off from
  // it, and the load for which guests are moved is theirs too.
  bool is_excused() const {
    return cause == Cause::kOrdered || cause == Cause::kGatewayGone ||
           cause == Cause::kGatewayRestarted;
  }
  bool operator==(const Handover&) const = default;
};

// What the next gateway is told, but for how far the log is saved.
Takeover describe_takeover(const Observation& seen, const Handover& handover);

struct OrphanPlan {
  std::vector<Handover> handovers;
  RealTime ask_again_at = RealTime::max();  // Or when a gateway changes.
  bool is_cut_short = false;                // By the limit.
};

// A neighbour that slows a seat's machine would slow a gateway there too, which nothing hides. And
// if the machine failed, the guest would wait for a gateway and then for a replica.
bool is_beside_a_seat(const Observation& seen, const GatewayId& id,
                      const std::vector<Member>& seats);
// Those of `gateways` that are beside no seat, unless that leaves under half.
std::vector<GatewayId> keep_off_seats(const Observation& seen, std::vector<GatewayId> gateways,
                                      const std::vector<Member>& seats);

// One of the tenant's own, or else a shared one, and never another tenant's. Empty if there is
// none.
std::optional<GatewayId> choose_gateway(const Observation& seen, const Tenant& tenant,
                                        const std::vector<Member>& seats,
                                        const std::optional<GatewayId>& except = {});
std::optional<GatewayId> choose_next_gateway(const Observation& seen, const Guest& guest,
                                             const std::optional<GatewayId>& except = {});
// For a guest that has run, and whose record is being made anew.
Result<GatewayId> choose_gateway_to_revive(const Observation& seen, const GuestSpec& spec,
                                           const std::vector<Member>& seats);

// By the guest's latest report.
std::optional<Handover> review_gateway(const Observation& seen, const Guest& guest);

// By what its gateway has just said of the hosts that it cannot reach: see broken_paths.h.
std::optional<Handover> review_paths(const Observation& seen, const Guest& guest);

// For the guests whose gateway's process is gone, but for no more than `limit`.
OrphanPlan place_orphans(const Observation& seen, size_t limit = SIZE_MAX);

}  // namespace tercet::controller
