// Stories of guests whose work costs far more real time than their own clocks show, on every host
// alike, and of modules that take long to load.
#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace tercet::sim {

// Each host needs `to_load` of processor time for the module, and `per_slice` for a whole slice.
void make_guests_slow(Simulation::Setup& setup, Duration to_load, Duration per_slice);
// A request that takes at most that many whole slices, and about as many.
const Errand& send_slow_request(Simulation& run, GuestId guest, uint32_t slices);

// One slow request, across the loss of a host, of the gateway, of all power or of nothing.
uint64_t slow_request(uint64_t seed, bool tracing);
// A host is lost, and the first learner's host has a twentieth of its processor.
uint64_t learner_starves(uint64_t seed, bool tracing);
// One tenant's guests each leave a replica behind, and then another tenant's host is paused.
uint64_t slow_tenant(uint64_t seed, bool tracing);

}  // namespace tercet::sim
