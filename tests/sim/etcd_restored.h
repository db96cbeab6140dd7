// The story in which etcd is restored from an old copy, and later from its newest.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t etcd_restored(uint64_t seed, bool tracing);

}  // namespace tercet::sim
