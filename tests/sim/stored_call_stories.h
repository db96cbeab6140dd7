// A guest that charges by stored calls, at a bank that ignores keys.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Through crashes, upgrades and the faults of nodes, no card is charged twice, each call is booked
// once and truly, and each client gets that booking or a 202.
uint64_t stored_calls_among_faults(uint64_t seed, bool tracing);
// While one of only three hosts is down, the guest's outputs go on behind a stored call's result.
uint64_t outputs_behind_a_stored_result(uint64_t seed, bool tracing);

}  // namespace tercet::sim
