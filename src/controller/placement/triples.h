// Searches among given hosts for three that may hold one guest.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "controller/placement/steiner.h"
#include "controller/placement/tenant_rules.h"

namespace tercet::placement {

// Counts no further than three.
size_t count_machines(const Fleet& fleet, std::span<const Place> places);

// The first `limit` triples of `places`, in their order, that obey the rule and are on at least
// that many machines.
std::vector<Triple> list_triples(const Fleet& fleet, const std::vector<Place>& places,
                                 size_t machines, size_t limit);

unsigned cost_of(const TenantCost& cost, const Triple& triple);

// Of those triples, one that costs as little as a bounded search can find. It looks at the
// first hosts of `places` that would do. It is `known` unless one costs less than that.
Triple cheapest_triple(const Fleet& fleet, const std::vector<Place>& places, size_t machines,
                       const TenantCost& cost, const Triple& known);

}  // namespace tercet::placement
