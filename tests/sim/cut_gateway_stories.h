// A gateway loses its path to some hosts, but not to the controllers.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Two of three gateways reach no host.
uint64_t two_gateways_cut_from_the_hosts(uint64_t seed, bool tracing);
// One reaches none, and has no guest when the next is deployed.
uint64_t start_on_a_cut_gateway(uint64_t seed, bool tracing);
// A guest's gateway reaches two of its seats, and no other host.
uint64_t gateway_cut_from_the_spares(uint64_t seed, bool tracing);
// The same, where the other gateway was itself cut off a while ago.
uint64_t mended_gateway(uint64_t seed, bool tracing);
// One that has lost its guests is sent none while it is cut off, and its share once it is mended.
uint64_t mended_gateway_is_filled(uint64_t seed, bool tracing);
// It reaches none, and its guest must serve again within 2 s.
uint64_t gateway_cut_from_its_hosts(uint64_t seed, bool tracing);
// The same, where it reaches every node, but only with a long delay.
uint64_t far_gateway(uint64_t seed, bool tracing);
// It misses one seat, and there is no spare host.
uint64_t gateway_cut_from_one_seat(uint64_t seed, bool tracing);

}  // namespace tercet::sim
