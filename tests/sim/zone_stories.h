// Guests whose seats share a zone, since one of three is away.
#pragma once

#include <cstdint>

namespace tercet::sim {

// A second zone is cut off and lost, and the first returns. Nothing acknowledged may be missing.
uint64_t zone_lost_after_an_outage(uint64_t seed, bool tracing);
// The seat that is in every quorum diverges or dies.
uint64_t lone_seat_fails(uint64_t seed, bool tracing);

}  // namespace tercet::sim
