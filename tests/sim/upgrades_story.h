// Upgrades that meet faults.
#pragma once

#include <cstdint>

#include "common/base/format.h"

namespace tercet::sim {

// One after another, each with a fault at some moment of its way.
uint64_t upgrades_among_faults(uint64_t seed, bool tracing);
// The same, while every node is restarted on a release that knows a new format.
uint64_t new_format_among_faults(uint64_t seed, bool tracing);
// Settings change under a running program, which crashes and calls meanwhile. With --listen it also
// takes results before it crashes.
uint64_t new_settings_among_faults(uint64_t seed, bool tracing);
// The gateway dies while the old program finishes, and its successor hears the outcome late.
uint64_t upgrade_outlives_gateway(uint64_t seed, bool tracing);
// A seat that cannot be replaced finds them in its log, while etcd tells it nothing.
uint64_t upgrades_unheard(uint64_t seed, bool tracing);
// A seat that cannot be replaced comes back with a disk from the middle of one.
uint64_t upgrade_and_old_disk(uint64_t seed, bool tracing);
// A seat that cannot be replaced restarts without its module, and cannot fetch that until an
// upgrade has replaced it and the other seats have deleted it.
uint64_t upgrade_and_lost_module(uint64_t seed, bool tracing);

}  // namespace tercet::sim
