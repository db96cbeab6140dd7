// Stories of a guest that has asked for four replicas.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Any faults, old and empty disks among them, while drains keep its seats changing.
uint64_t four_seats_among_faults(uint64_t seed, bool tracing);
// Hosts crash, pause or are cut off, one at a time. The guest and its clients must observe just
// what they do in the same run with no fault.
uint64_t four_seats_lose_a_host(uint64_t seed, bool tracing);
// The hosts of one of three zones are destroyed, together with the gateway.
uint64_t four_seats_lose_a_zone(uint64_t seed, bool tracing);
// Two or three seats are lost at once, and the gateway stays.
uint64_t four_seats_lose_three(uint64_t seed, bool tracing);
// One seat is slow to join a new gateway after a planned move, and another's host dies meanwhile.
uint64_t four_seats_lose_a_host_in_a_move(uint64_t seed, bool tracing);
// A planned move comes while one seat is down, and has not yet been retired.
uint64_t four_seats_move_without_one(uint64_t seed, bool tracing);

}  // namespace tercet::sim
