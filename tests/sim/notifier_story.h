// A guest with timers, webhooks and a secret, that is upgraded while its calls are open.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Each timer fires once, each webhook arrives under one key, and each charge is booked and
// answered.
uint64_t notifier_among_faults(uint64_t seed, bool tracing);
// No timer may fire before its time, whatever restores and slow starts come between.
uint64_t timers_across_restores(uint64_t seed, bool tracing);

}  // namespace tercet::sim
