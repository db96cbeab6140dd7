#pragma once

#include <cstdint>

namespace tercet::sim {

// Any of etcd and the hosts, and one archiver at a time, are put back or wiped amid stops,
// restores, moves, deployments and changes of tokens. An operator then follows the manual. No order
// may be charged twice, no guest whose stop was confirmed may serve, and no withdrawn token may
// work.
uint64_t going_back(uint64_t seed, bool tracing);

}  // namespace tercet::sim
