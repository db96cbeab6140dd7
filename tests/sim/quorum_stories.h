// Guests whose archivers are the only ones that can tell that a disk is old.

#pragma once

#include <cstdint>

namespace tercet::sim {

// Again and again, any of etcd, the controllers and the hosts are put back from snapshots, while
// one archiver lags and another is put back, wiped or replaced. A guest that serves knows every
// call.
uint64_t disks_go_back(uint64_t seed, bool tracing);
// The snapshots are from before the cluster took format 6.
uint64_t disks_go_back_to_format_5(uint64_t seed, bool tracing);
// Archivers lose their disks, or are replaced, in turn. The guest keeps its history all the same.
uint64_t archivers_are_renewed(uint64_t seed, bool tracing);
// A restore to an earlier time has listed its fork, when that loses its state and the archive
// loses that time. A guest that was serving goes on with all that it had, and a stopped one never
// serves unasked.
uint64_t chosen_time_is_lost(uint64_t seed, bool tracing);
// Most archivers are out of reach. Requests are served for 10 s, and are then told why not. With a
// seat down too, none gets a 202.
uint64_t archive_falls_behind(uint64_t seed, bool tracing);
// The gateway, the leader and one archiver are lost together. Calls leave again within 2 s.
uint64_t failover_with_an_archiver_lost(uint64_t seed, bool tracing);

}  // namespace tercet::sim
