// Archivers that hold many stopped guests.

#pragma once

#include <cstdint>

namespace tercet::sim {

// Dozens of guests come and go, some while an archiver is cut off. That adds nothing to what idle
// archivers tell each other. Each archiver then loses or damages its disk in turn, and gets every
// guest back. All expire in time, and none before.
uint64_t stopped_guests_gather(uint64_t seed, bool tracing);

}  // namespace tercet::sim
