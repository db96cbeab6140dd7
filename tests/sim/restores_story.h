#pragma once

#include <cstdint>

namespace tercet::sim {

// A guest is backed up under load and restored beside itself, with faults during both. The copy
// must have all that was acknowledged before the backup began, and then keep every promise.
uint64_t restores_among_faults(uint64_t seed, bool tracing);
// The same, where one seat is down, no host may take it, and saved inputs wait.
uint64_t restores_with_a_seat_down(uint64_t seed, bool tracing);

}  // namespace tercet::sim
