// Outbound calls, fast ones in bulk beside a few slow ones, across every kind of restart.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t calls_across_restarts(uint64_t seed, bool tracing);

}  // namespace tercet::sim
