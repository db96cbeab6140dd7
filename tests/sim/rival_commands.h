#pragma once

#include <cstdint>

namespace tercet::sim {

// Stops, moves by a file and restores from the archive are given side by side, for a name that an
// earlier guest has had. Leaders are lost, a calendar is stepped, and an archiver is silent,
// forgotten, old or damaged. A refused command must change nothing, no confirmed order may be lost,
// and none may be charged twice.
uint64_t rival_commands(uint64_t seed, bool tracing);

}  // namespace tercet::sim
