// One guest calls another of its tenant's, by the real OutboundCaller.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Hosts and gateways of both fail. Each order is booked once, and its client is told so.
uint64_t siblings(uint64_t seed, bool tracing);
// The same run twice, once with a slow host. Both guests read the same times from their clocks.
uint64_t siblings_noisy_neighbour(uint64_t seed, bool tracing);

}  // namespace tercet::sim
