// An honest, busy guest on machines like the worse half of those in docs/fleet.md. Its gateway's
// links and each of its hosts stall by chance: for over 50 ms six times a minute, for twice as long
// a quarter as often, and never for over 0.4 s.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace tercet::sim {

// Prints its latency. It must be refused nothing, and the leak meter must never have it wait over
// 512 ms.
uint64_t noisy_machines(uint64_t seed, bool tracing, Duration length);

}  // namespace tercet::sim
