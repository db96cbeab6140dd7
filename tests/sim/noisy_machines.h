// An honest, busy guest on machines like the worse half of those in docs/performance.md. Its
// gateway's links, each host and each bystander stall by chance: for over 50 ms six times a minute,
// for twice as long a quarter as often, and never for over 0.4 s.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace tercet::sim {

// Prints its latency. It must be refused nothing, and the leak meter must never have it wait over
// 512 ms. No other host has room for it, so it keeps its three seats.
uint64_t noisy_machines(uint64_t seed, bool tracing, Duration length);
// Likewise, but its debt can earn it a fourth seat. Its median reply must take under 100 ms.
uint64_t noisy_machines_with_room(uint64_t seed, bool tracing, Duration length);
// With neither room nor bystanders.
uint64_t noisy_machines_with_no_bystanders(uint64_t seed, bool tracing, Duration length);

// These two print an honest guest's latency in each tenth of the run. It must be refused nothing.
// All of 24 hosts and the bystander stall together about every 10 s, for 12 ms or more. They are
// otherwise quiet.
uint64_t common_stalls(uint64_t seed, bool tracing, Duration length);
// They do so every two minutes, and for 15 s the guest's own three stall often, each by itself.
uint64_t one_bad_spell(uint64_t seed, bool tracing, Duration length);

// Every process of the cluster is frozen for a third of `length`, as by tools/stall. It prints an
// honest guest's latency and debt. It must be refused nothing, and be prompt again 10 s later.
uint64_t stolen_cpu(uint64_t seed, bool tracing, Duration length);

}  // namespace tercet::sim
