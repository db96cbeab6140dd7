// A gateway is lost, and one seat's host does all that it can to make the next one wait.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t dawdling_host(uint64_t seed, bool tracing);
// The gateway can send, but receives nothing. This is an open bug.
uint64_t dawdling_host_and_a_deaf_gateway(uint64_t seed, bool tracing);

}  // namespace tercet::sim
