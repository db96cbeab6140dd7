// Attacks through one host that are written against the leak meter's own rules.
#pragma once

#include <cstdint>

namespace tercet::sim {

// The sender knows the meter's prices. It says as much as it can for each bit that is charged, by
// both the position and the length of a slip. It must get no key of 128 bits in an hour.
uint64_t key_by_the_prices(uint64_t seed, bool tracing);

// The sender chooses among steps that have no outputs, while the receiver is on a high rung. It
// must get no more bits than are charged.
uint64_t key_in_silent_steps(uint64_t seed, bool tracing);

// The receiver is deployed again and again, and the sender chooses how long each start takes. The
// meter does not count starts. It too is to get no key of 128 bits in an hour.
uint64_t key_by_starts(uint64_t seed, bool tracing);

}  // namespace tercet::sim
