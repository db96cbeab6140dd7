// One upgrade after another, each with a fault at some moment of its way.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t upgrades_among_faults(uint64_t seed, bool tracing);
// The same, while every node is restarted on a release that knows a new format.
uint64_t new_format_among_faults(uint64_t seed, bool tracing);

}  // namespace tercet::sim
