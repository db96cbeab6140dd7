// Requests, replies, calls and results of several MiB.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Among faults, each comes back whole, and is carried out once.
uint64_t large_bodies(uint64_t seed, bool tracing);
// They cost no slips, and one slow host changes nothing that a guest or a client sees.
uint64_t large_bodies_noisy_neighbour(uint64_t seed, bool tracing);

}  // namespace tercet::sim
