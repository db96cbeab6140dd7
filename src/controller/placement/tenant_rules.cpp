#include "controller/placement/tenant_rules.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace tercet::placement {
namespace {

// A guest that is covered is exposed itself. Two guests that meet expose all the neighbours on
// their four other hosts, of which a full host has about nine.
constexpr unsigned kMeetingCost = 36;

// The other guests that run on a host.
std::vector<const Footprint*> list_neighbours(const Fleet& fleet, GuestId guest, Place place) {
  std::vector<const Footprint*> neighbours;
  for (const GuestId id : fleet.host(place).guests) {
    const Footprint& footprint = fleet.footprint(id);
    if (id != guest && footprint.runs_on(place)) neighbours.push_back(&footprint);
  }
  return neighbours;
}

bool breaks_gateway_rule(const std::string& tenant, const GatewayId& gateway,
                         const Footprint& neighbour) {
  return neighbour.tenant != tenant && neighbour.gateway == gateway;
}

}  // namespace

Yields find_yields(const Fleet& fleet, GuestId guest) {
  Yields yields;
  if (!fleet.has_tenants()) return yields;
  const Footprint& own = fleet.footprint(guest);
  // For each other tenant, the seats that it touches. The learner stands for the one it replaces.
  std::map<std::string_view, std::set<Place>> touched;
  for (const Place place : own.places()) {
    if (!own.runs_on(place)) continue;
    bool meets = false, shares_gateway = false;
    for (const Footprint* neighbour : list_neighbours(fleet, guest, place)) {
      shares_gateway |= breaks_gateway_rule(own.tenant, own.gateway, *neighbour);
      if (neighbour->tenant.empty()) continue;
      if (neighbour->tenant == own.tenant) {
        meets = true;
      } else {
        touched[neighbour->tenant].insert(place == own.learner ? own.leaving.value_or(place)
                                                               : place);
      }
    }
    if (meets) yields.meets_own_on.push_back(place);
    if (shares_gateway) yields.shares_gateway_on.push_back(place);
  }
  for (const auto& [tenant, seats] : touched) {
    if (seats.size() > 1) yields.covered_by.emplace_back(tenant);
  }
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
  return std::ranges::count_if(fleet_.host(place).partners,
                               [this](Place partner) { return of_host(partner) == 0; });
}

}  // namespace tercet::placement
