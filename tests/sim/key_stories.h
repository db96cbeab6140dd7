// The key attack of `tercet leak`, with default settings, on quiet hosts of one core. One of the
// receiver's is half as fast as the others. Each story prints what the attack got.
#pragma once

#include <cstdint>

namespace tercet::sim {

// It gets no key of 128 bits in an hour.
uint64_t key_through_one_host(uint64_t seed, bool tracing);
// The promise does not cover this, so it must get 256 bits. That shows the attack to be sound.
uint64_t key_through_two_hosts(uint64_t seed, bool tracing);

}  // namespace tercet::sim
