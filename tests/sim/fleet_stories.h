// Faults of the fleet as a whole, and of its leader.
#pragma once

#include <cstdint>

namespace tercet::sim {

// One of three zones dies, and all that is left shares one slow processor. Every guest must serve
// again, with at most a fifth more moves than are needed.
uint64_t zone_lost_with_little_cpu(uint64_t seed, bool tracing);
// An open bug: if that processor is half as fast, some guests still wait after 30 s.
uint64_t zone_lost_with_less_cpu(uint64_t seed, bool tracing);
// The leader is mute, deaf or far from every node, but reaches etcd. Then a host dies.
uint64_t leader_out_of_reach(uint64_t seed, bool tracing);
// A seat dies, and one of the other two offers its learner an endless, wrong module.
uint64_t seat_lies_about_the_module(uint64_t seed, bool tracing);
// Two zones cannot reach each other, and both reach the third.
uint64_t zones_cut_apart(uint64_t seed, bool tracing);

// One machine has the leading controller, etcd's leader, a gateway and six hosts, and loses power.
uint64_t both_leaders_lost(uint64_t seed, bool tracing);
// Guests have four replicas in four zones. The zone with both leaders and a quarter of the gateways
// loses power, and every guest must serve within 2 s.
uint64_t fourth_zone_lost(uint64_t seed, bool tracing);

}  // namespace tercet::sim
