#pragma once

#include <cstdint>

namespace tercet::sim {

// One of only three hosts is down for seconds, while inputs come. What the guest has taken is still
// answered, and nothing new is delivered. Then the two that are left, or the gateway, meet a fault.
uint64_t outputs_go_on(uint64_t seed, bool tracing);
// The same, but the result of a plain call may come before those outputs are due. They then wait
// for the third replica, and every answer is still true.
uint64_t outputs_behind_a_result(uint64_t seed, bool tracing);
// The other two seats then lose their disks, and the gateway lives.
uint64_t two_disks_lost_in_a_pause(uint64_t seed, bool tracing);
// The same, after the gateway has changed during the pause.
uint64_t two_disks_lost_under_a_new_gateway(uint64_t seed, bool tracing);

}  // namespace tercet::sim
