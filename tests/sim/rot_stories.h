// Snapshots that rot, cannot be read, or are forged.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Each seat's files rot in turn, as far apart as a host is said to need to mend them. Then a host
// is drained or lost, or every machine loses power.
uint64_t rot_in_turn(uint64_t seed, bool tracing);
// All three snapshots rot at once, and a host is lost or drained before any has been read again.
uint64_t rot_meets_a_transfer(uint64_t seed, bool tracing);
// The same, but a standby takes the seat.
uint64_t rot_meets_a_standby(uint64_t seed, bool tracing);
// A seat is lost with no host to spare, or all gateways are. The other seats' snapshots rot in turn
// meanwhile, and no new one can be taken.
uint64_t rot_in_a_pause(uint64_t seed, bool tracing);
// A seat is lost with no host to spare, and just after another seat's snapshot rots, with the
// pages that the guest has changed since.
uint64_t rot_as_a_pause_begins(uint64_t seed, bool tracing);
// etcd has forgotten a guest, so its replicas are kept and do not run. Their snapshots rot in turn.
uint64_t rot_while_kept(uint64_t seed, bool tracing);
// On each seat, a bit of a snapshot flips between its hashing and its writing. A minute later
// every machine loses power.
uint64_t flip_before_a_write(uint64_t seed, bool tracing);
// Every machine restarts, and for a while no host can restore its snapshot, which is sound.
uint64_t restores_fail(uint64_t seed, bool tracing);
// A host's log rots unseen, and a guest is then deployed there. Its other disks are spared, unless
// that host has had its time to mend. Then all lose power.
uint64_t rot_before_a_deployment(uint64_t seed, bool tracing);
// A seat is lost, and a broken host supplies a state that collides under the hash of old formats.
uint64_t forged_state(uint64_t seed, bool tracing);
// A seat is lost, and the first supplier sends false pages for as long as it is listened to.
uint64_t false_pages(uint64_t seed, bool tracing);
// The same, as fast as they are taken,
uint64_t flood_of_false_pages(uint64_t seed, bool tracing);
// or it announces a huge core, and sends nothing.
uint64_t false_core(uint64_t seed, bool tracing);
// A seat is lost. The honest supplier is slow, and the other wins any race with a snapshot that the
// gateway then refuses.
uint64_t quick_forger(uint64_t seed, bool tracing);

}  // namespace tercet::sim
