// The story in which etcd is restored from an old copy, and later from its newest.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t etcd_restored(uint64_t seed, bool tracing);
// The copy is from before an upgrade, or from the middle of it, and stays in force.
uint64_t etcd_older_than_upgrade(uint64_t seed, bool tracing);

}  // namespace tercet::sim
