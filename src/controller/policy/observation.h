// The cluster at one instant, as the policies see it. They are functions of this: they read no
// clock, write no store and print no log, and they answer with actions for a reconciler to apply.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/placement/choice.h"
#include "controller/policy/footprint.h"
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
    placement::Replacement replacement{guest.id()};
    if (!guest.has_forgotten(seat)) replacement.leaving = fleet.find(seat);
    replacement.outside_zone_of = find_only_zone(fleet, guest, seat);
    return replacement;
  }

  GatewayLoad load_of(const GatewayId& gateway) const {
    const auto found = loads.find(gateway);
    return found == loads.end() ? GatewayLoad{} : found->second;
  }
  bool takes_guests(const GatewayId& gateway) const {
    return gateways.contains(gateway) && health.is_available(gateway);
  }
  bool takes_guests_of(const GatewayId& gateway, const Tenant& tenant) const {
    return takes_guests(gateway) && gateways.at(gateway).may_serve(tenant);
  }
  // Of those that take guests, the ones that are dedicated to this tenant.
  std::vector<GatewayId> gateways_of(const Tenant& tenant) const {
    std::vector<GatewayId> ids;
    for (const auto& [id, record] : gateways) {
      if (record.tenant == tenant && health.is_available(id)) ids.push_back(id);
    }
    return ids;
  }
  // And those that are dedicated to nobody.
  std::vector<GatewayId> shared_gateways() const { return gateways_of({}); }
  // The guests that are on no dedicated gateway.
  size_t guests_that_share() const {
    size_t count = guests.size();
    for (const auto& [id, record] : gateways) {
      if (!record.tenant.empty()) count -= load_of(id).guests;
    }
    return count;
  }
};

}  // namespace tercet::controller
