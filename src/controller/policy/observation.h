// The cluster at one instant, as the policies see it. They are functions of this: they read no
// clock, write no store and print no log, and they answer with actions for a reconciler to apply.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/placement/choice.h"
#include "controller/policy/gateway_share.h"
#include "controller/policy/guest.h"
#include "controller/policy/health.h"

namespace tercet::controller {

struct Observation {
  RealTime now;
  const std::map<GuestId, Guest>& guests;
  const placement::Fleet& fleet;
  const std::set<HostId>& draining;
  const std::map<GatewayId, cluster::GatewayRecord>& gateways;
  const std::map<GatewayId, GatewayLoad>& loads;
  const Health& health;

  const Guest* find(GuestId id) const {
    const auto found = guests.find(id);
    return found == guests.end() ? nullptr : &found->second;
  }
  // How placement is asked for a host to take over `seat`.
  placement::Replacement replacing(const Guest& guest, const HostId& seat) const {
    return {guest.id(), guest.has_forgotten(seat) ? std::nullopt : fleet.find(seat)};
  }

  GatewayLoad load_of(const GatewayId& gateway) const {
    const auto found = loads.find(gateway);
    return found == loads.end() ? GatewayLoad{} : found->second;
  }
  bool takes_guests(const GatewayId& gateway) const {
    return gateways.contains(gateway) && health.is_available(gateway);
  }
  std::vector<GatewayId> available_gateways() const {
    std::vector<GatewayId> ids;
    for (const auto& [id, record] : gateways) {
      if (health.is_available(id)) ids.push_back(id);
    }
    return ids;
  }
};

}  // namespace tercet::controller
