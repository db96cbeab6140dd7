// One host is in an intruder's hands. SECURITY.md says what that may and may not lead to.
#pragma once

#include <cstdint>

namespace tercet::sim {

// It sends arbitrary frames to gateways, controllers and other hosts, while its guests are under
// load. No reply may be wrong, no node may crash, and a guest that it does not hold must not
// notice.
uint64_t hostile_host(uint64_t seed, bool tracing);
// The same while its guest changes gateways, when it is believed about the log. That guest's past
// is forfeit, but no node may crash, and the other guest must not notice.
uint64_t hostile_host_in_recovery(uint64_t seed, bool tracing);
// A Schemer holds a seat from the guest's birth, while gateways die and honest seats have hiccups.
// No wrong output may leave, no node abort, and no saved input be lost.
uint64_t scheming_host(uint64_t seed, bool tracing);
// The same, but an honest seat may be silent for longer than a new gateway can wait.
uint64_t scheming_host_and_a_silent_one(uint64_t seed, bool tracing);
// And the leading controller dies with the gateway.
uint64_t scheming_host_and_a_lost_leader(uint64_t seed, bool tracing);
// Or the gateway is cut off from the controllers just before it dies. Only the archive then knows
// what was saved, so this guest has `--archive all`.
uint64_t scheming_host_and_an_unheard_gateway(uint64_t seed, bool tracing);

}  // namespace tercet::sim
