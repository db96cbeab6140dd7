// etcd is lost for good, and an operator rebuilds the cluster from its hosts' disks.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t etcd_lost(uint64_t seed, bool tracing);

}  // namespace tercet::sim
