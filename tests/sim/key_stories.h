// The key attack of `tercet leak`, with default settings, on quiet hosts of one core. One of the
// receiver's is half as fast as the others: for an odd seed its core is slower, and for an even one
// it has a busy guest of an innocent tenant. If the seed leaves 2 or 3 when divided by four, no
// other host has room for the receiver. Each story prints what the attack got.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace tercet::sim {

// It must get no key of 128 bits in an hour.
uint64_t key_through_one_host(uint64_t seed, bool tracing);
// Nor, in three minutes, more bits than the meter charged. That suits a test.
uint64_t key_through_one_host_briefly(uint64_t seed, bool tracing);
// The promise does not cover this, so it must get 256 bits. That shows the attack to be sound.
uint64_t key_through_two_hosts(uint64_t seed, bool tracing);

// An honest heavy guest that meets noise on all its seats must not be slowed.
uint64_t heavy_amid_noise(uint64_t seed, bool tracing);
// Nor if one host has most of the noise.
uint64_t heavy_on_a_noisy_host(uint64_t seed, bool tracing);
// Nor the new guests of a tenant that keeps replacing guests with heavy starts.
uint64_t heavy_starts_in_a_row(uint64_t seed, bool tracing);
// Nor one that slips again and again during a heavy start.
uint64_t slips_in_a_heavy_start(uint64_t seed, bool tracing);
// Nor one whose code overruns on two hosts of three.
uint64_t overruns_on_uneven_hosts(uint64_t seed, bool tracing);

// In the rest the sender pauses its hosts, instead of computing on them.

// Through two hosts, as fast as holds end. It must get 128 bits.
uint64_t key_in_a_rush(uint64_t seed, bool tracing);
// The same must get 256 bits in the end, though the meter slows it.
uint64_t key_in_a_long_rush(uint64_t seed, bool tracing);
// Through all three, which the meter does not charge. It must get 256 bits.
uint64_t key_in_a_rush_of_three(uint64_t seed, bool tracing);
// Through one host, while large bodies keep the slow host late. It must get no key of 128 bits.
uint64_t key_behind_bodies(uint64_t seed, bool tracing, Duration length);
// Through one host, in the light steps after a long computation. It must get no key of 128 bits.
uint64_t key_behind_a_backlog(uint64_t seed, bool tracing, Duration length);
// Through one host, while a second is just late on whichever rung the meter has the receiver.
uint64_t key_on_any_rung(uint64_t seed, bool tracing);

// Through one host, in more ways. Each is to get no key of 128 bits in an hour.
uint64_t key_by_a_pause(uint64_t seed, bool tracing, Duration length);
uint64_t key_by_a_reset(uint64_t seed, bool tracing, Duration length);
uint64_t key_by_a_crash(uint64_t seed, bool tracing, Duration length);
uint64_t key_under_the_strain(uint64_t seed, bool tracing, Duration length);
uint64_t key_far_under_the_strain(uint64_t seed, bool tracing, Duration length);
uint64_t key_by_overruns(uint64_t seed, bool tracing, Duration length);
uint64_t key_behind_a_start(uint64_t seed, bool tracing, Duration length);
uint64_t key_within_a_start(uint64_t seed, bool tracing, Duration length);

// A test gives such an attack only a little longer than it needs, or did before its mend.
template <auto kAttack, int kMinutes>
uint64_t for_minutes(uint64_t seed, bool tracing) {
  return kAttack(seed, tracing, kMinutes * 1min);
}

}  // namespace tercet::sim
