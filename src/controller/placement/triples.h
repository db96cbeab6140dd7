// Searches among given hosts for three that may hold one guest.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "controller/placement/steiner.h"
#include "controller/placement/tenant_rules.h"

namespace tercet::placement {

// The fewest machines and zones that a triple must be spread over.
struct Spread {
  size_t machines = 1;
  size_t zones = 1;
};

// Of more places than one guest has seats, both count no further than three.
size_t count_machines(const Fleet& fleet, std::span<const Place> places);
size_t count_zones(const Fleet& fleet, std::span<const Place> places);

// Whether `places` have that spread, or would with `more` hosts that are apart from them.
bool has_spread(const Fleet& fleet, std::span<const Place> places, Spread spread, size_t more = 0);

// The first `limit` triples of `places`, in their order, that obey the rule and have that spread.
std::vector<Triple> list_triples(const Fleet& fleet, const std::vector<Place>& places,
                                 Spread spread, size_t limit);

unsigned cost_of(const TenantCost& cost, const Triple& triple);

// Of those triples, one that costs as little as a bounded search can find. It looks at the
// first hosts of `places` that would do. It is `known` unless one costs less than that.
Triple cheapest_triple(const Fleet& fleet, const std::vector<Place>& places, Spread spread,
                       const TenantCost& cost, const Triple& known);

}  // namespace tercet::placement
