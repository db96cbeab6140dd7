// Steiner triple systems: sets of triples in which every pair of points occurs exactly once. With
// hosts for points, that is the most guests that the rule allows.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/base/replication.h"

namespace tercet::placement {

static_assert(kSeats == 3, "another number of seats needs another kind of block design");
using Triple = std::array<uint32_t, kSeats>;

// Triples of the points below `points`, no two with a pair in common. Every pair is used if
// `points` is 1 or 3 modulo 6; otherwise this is what is left of the next larger system.
std::vector<Triple> steiner_triples(uint32_t points);

}  // namespace tercet::placement
