// A gateway or a seat is lost, and one host does all that it can to make the guest wait.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t dawdling_host(uint64_t seed, bool tracing);
// The gateway can send, but receives nothing.
uint64_t dawdling_host_and_a_deaf_gateway(uint64_t seed, bool tracing);
// A seat is lost. The host that dawdles is the first to be chosen in its place,
uint64_t dawdling_learner(uint64_t seed, bool tracing);
// or the guest's standby,
uint64_t dawdling_standby(uint64_t seed, bool tracing);
// or the reserve that races an honest learner, and says that it is ready first.
uint64_t dawdling_racer(uint64_t seed, bool tracing);

}  // namespace tercet::sim
