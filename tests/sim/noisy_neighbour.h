// The story that is told three times, with the same arrivals. One noisy host must change nothing
// that a guest sees, and two must.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t noisy_neighbour(uint64_t seed, bool tracing);
// The same for a guest that also calls the outside.
uint64_t noisy_neighbour_with_calls(uint64_t seed, bool tracing);
// The noise is on the host of the guest's standby.
uint64_t noisy_standby(uint64_t seed, bool tracing);

}  // namespace tercet::sim
