// Outbound calls, fast ones in bulk beside a few slow ones, across every kind of restart.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t calls_across_restarts(uint64_t seed, bool tracing);
// The partner acts on every sending. Whatever fails, it must get none twice. And while no gateway
// fails, every call must get its true result, however often the guest is moved.
uint64_t keyless_partner(uint64_t seed, bool tracing);

}  // namespace tercet::sim
