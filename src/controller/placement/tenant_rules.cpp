#include "controller/placement/tenant_rules.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace tercet::placement {
namespace {

// A guest that is covered is exposed itself. Two guests that meet expose all the neighbours on
// their four other hosts, of which a full host has about nine.
constexpr unsigned kMeetingCost = 36;

bool breaks_gateway_rule(const std::string& tenant, const GatewayId& gateway,
                         const Footprint& neighbour) {
  return neighbour.tenant != tenant && neighbour.gateway == gateway;
}

}  // namespace

Yields find_yields(const Fleet& fleet, GuestId guest) {
  Yields yields;
  if (!fleet.has_tenants()) return yields;
  const Footprint& own = fleet.footprint(guest);
  const Fleet::TenantReplicas* replicas = fleet.replicas_of(own.tenant);
  const Fleet::TenantNumber own_tenant = replicas ? replicas->number : 0;
  std::vector<Place> places = own.places();
  std::erase_if(places, [&](Place place) { return !own.runs_on(place); });

  std::vector<Fleet::TenantNumber> covering;
  for (auto place = places.begin(); place != places.end(); ++place) {
    const Fleet::Host& host = fleet.host(*place);
    if (std::ranges::equal_range(host.running_tenants, own_tenant).size() > 1)
      yields.meets_own_on.push_back(*place);
    const auto shares_gateway = [&](GuestId id) {
      const Footprint& neighbour = fleet.footprint(id);
      return neighbour.runs_on(*place) && breaks_gateway_rule(own.tenant, own.gateway, neighbour);
    };
    if (std::ranges::any_of(host.guests, shares_gateway))
      yields.shares_gateway_on.push_back(*place);
    for (auto earlier = places.begin(); earlier != place; ++earlier) {
      if (*place == own.learner && *earlier == own.leaving) continue;
      std::ranges::set_intersection(host.running_tenants, fleet.host(*earlier).running_tenants,
                                    std::back_inserter(covering));
    }
  }
  std::set<std::string_view> names;
  for (const Fleet::TenantNumber tenant : covering) {
    if (tenant != own_tenant) names.insert(fleet.tenant_named_by(tenant));
  }
  yields.covered_by = std::vector<std::string>(names.begin(), names.end());
  return yields;
}

unsigned count_gateway_sharers(const Fleet& fleet, const std::string& tenant,
                               const GatewayId& gateway, Place place) {
  if (tenant.empty() && fleet.host(place).tenants.empty()) return 0;
  return std::ranges::count_if(fleet.host(place).guests, [&](GuestId id) {
    return breaks_gateway_rule(tenant, gateway, fleet.footprint(id));
  });
}

TenantCost::TenantCost(const Fleet& fleet, const std::string& new_guests_tenant) : fleet_(fleet) {
  const Fleet::TenantReplicas* replicas = fleet.replicas_of(new_guests_tenant);
  if (!replicas) return;
  tenant_ = replicas->number;
  siblings_.resize(fleet.hosts().size());
  for (const Place place : replicas->places) ++siblings_[place];
}

TenantCost::TenantCost(const Fleet& fleet, GuestId guest)
    : TenantCost(fleet, fleet.footprint(guest).tenant) {
  if (!tenant_) return;
  own_places_ = fleet.footprint(guest).places();
  for (const Place place : own_places_) --siblings_[place];
}

unsigned TenantCost::of_host(Place place) const {
  if (!tenant_) return 0;
  if (siblings_[place] > 0) return kMeetingCost * siblings_[place];
  // Each partner is the other host of a guest that is on this one.
  unsigned covered = 0;
  for (const Place partner : fleet_.host(place).partners) covered += siblings_[partner] > 0;
  if (covered > 0 && std::ranges::count(own_places_, place) != 0) {
    for (const Place own : own_places_) covered -= siblings_[own] > 0;
  }
  return covered;
}

unsigned TenantCost::of_pair(Place one, Place other) const {
  const auto& first = fleet_.host(one).tenants;
  const auto& second = fleet_.host(other).tenants;
  unsigned common = 0;
  std::optional<Fleet::TenantNumber> counted;
  auto at = second.begin();
  for (const Fleet::TenantNumber tenant : first) {
    while (at != second.end() && *at < tenant) ++at;
    if (at == second.end()) break;
    if (*at != tenant || tenant == tenant_ || tenant == counted) continue;
    ++common;
    counted = tenant;
  }
  return common;
}

unsigned TenantCost::of_seat(Place place, const std::vector<Place>& seats,
                             std::optional<Place> leaving) const {
  unsigned cost = of_host(place);
  for (const Place seat : seats) {
    if (seat != place && seat != leaving) cost += of_pair(place, seat);
  }
  return cost;
}

unsigned TenantCost::rules_out(Place place) const {
  is_costless_.resize(fleet_.hosts().size());
  return std::ranges::count_if(fleet_.host(place).partners, [this](Place partner) {
    if (!is_costless_[partner].has_value()) is_costless_[partner] = of_host(partner) == 0;
    return *is_costless_[partner];
  });
}

}  // namespace tercet::placement
