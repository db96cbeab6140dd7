#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace tercet::sim {

struct Backup {
  GuestSpec spec;
  std::shared_ptr<const Bytes> state;
};

// It asks as a controller's BackupJob does, which needs HTTP and so is not simulated.
Backup back_up(Simulation& run, GuestId guest);

// A guest is backed up under load and restored beside itself, with faults during both. The copy
// must have all that was acknowledged before the backup began, and then keep every promise.
uint64_t restores_among_faults(uint64_t seed, bool tracing);
// The same, where one seat is down, no host may take it, and saved inputs wait.
uint64_t restores_with_a_seat_down(uint64_t seed, bool tracing);

}  // namespace tercet::sim
