// The promises of docs/schedule.md. Most of these tell one seed several times, with the same
// clients and other delays of the hosts, and compare what was seen.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Each seat in turn is slowed. Nothing that is seen moves by a nanosecond, and nothing slips.
uint64_t one_slow_host(uint64_t seed, bool tracing);
// All three replicas run slowly. Nothing that is seen moves before the first slip, and late steps
// alone do not change what the guest observes.
uint64_t slow_replicas(uint64_t seed, bool tracing);
// Any hosts are delayed, in two slightly different ways, under a small budget. The runs look alike
// for as long as their slips are alike, neither has more than the budget allows, and both recover.
uint64_t same_slips(uint64_t seed, bool tracing);
uint64_t same_slips_with_large_bodies(uint64_t seed, bool tracing);
// Likewise, for a guest that always has a call open, and so can measure each held span.
uint64_t same_slips_with_calls(uint64_t seed, bool tracing);
// An open bug: in same_slips, all kinds together can pass the budget by more than one kind may.
uint64_t slips_of_several_kinds(uint64_t seed, bool tracing);
// The guest is sent more than its hosts can run, at two slightly different paces, or more than its
// own clock can. The same requests are refused for as long as the slips are alike.
uint64_t same_refusals(uint64_t seed, bool tracing);
// A guest that is half busy has one slow request, or loses a host. Nothing is refused.
uint64_t passing_queue(uint64_t seed, bool tracing);
// The same, where the guest's own work keeps one seat late, so that its speed is halved.
uint64_t same_slips_with_a_straggler(uint64_t seed, bool tracing);
// The same, where one of only three hosts is down for long enough that inputs are parked.
uint64_t same_slips_with_a_seat_down(uint64_t seed, bool tracing);
// The guest is no lower on the ladder for losing its gateway, or every machine's power.
uint64_t ladder_outlives(uint64_t seed, bool tracing);

}  // namespace tercet::sim
