// Guests that are continued from the archive, while their clients pay and their calls charge.

#pragma once

#include "archiver/core/archiver.h"
#include "sim/fakes/random.h"

namespace tercet::sim {

// With catalogs and snapshots far more often than real archivers have them.
archive::Archiver::Options draw_archiver_options(Random& random);

// Every host, gateway and controller is lost with its disk, and etcd too. Before that, archivers
// were slow, full, cut off, old or wiped, and a host lied to them.
uint64_t site_is_lost(uint64_t seed, bool tracing);
// The same, but the guest's gateway and seats run on, out of the new cluster's reach.
uint64_t original_is_cut_off(uint64_t seed, bool tracing);
// Restores of one guest follow and overlap each other, among changes of leader.
uint64_t restores_race(uint64_t seed, bool tracing);
// A guest is stopped or replaced, and continued, again and again, among faults and with a slow way
// to its archivers. No order is lost. Then the site is lost just after a restore or an upgrade.
uint64_t stops_lose_nothing(uint64_t seed, bool tracing);
// A busy guest goes back to an earlier moment, and every client repeats its order.
uint64_t fork_is_reviewed(uint64_t seed, bool tracing);
// One archiver of three is lost. No call waits longer for that, and nothing slips.
uint64_t one_archiver_is_lost(uint64_t seed, bool tracing);
// Bits flip in the archive. A restore is right, or is refused with a reason.
uint64_t archive_rots(uint64_t seed, bool tracing);
// Every gateway dies while a stop waits for archivers that are behind.
uint64_t stop_meets_a_new_gateway(uint64_t seed, bool tracing);
// The same, but they have died before a new leader is asked for the stop.
uint64_t stop_finds_no_gateway(uint64_t seed, bool tracing);
// The gateway dies during a `restore --replace`, and the next cannot hear the archivers.
uint64_t replacement_is_disturbed(uint64_t seed, bool tracing);
// An archiver whose feed or whose snapshots are slow fetches none of them twice.
uint64_t busy_archiver_catches_up(uint64_t seed, bool tracing);
// An archiver whose disk is slow renews its snapshots less often, but still renews them.
uint64_t slow_archiver_puts_off_snapshots(uint64_t seed, bool tracing);
// Every archiver's copy rots unnoticed, and the guest is then stopped or replaced.
uint64_t archive_rots_before_a_stop(uint64_t seed, bool tracing);

}  // namespace tercet::sim
