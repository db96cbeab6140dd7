// A timer fills a guest's store while its calls are open, among faults.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Every result must be booked once the quota is raised, on every replica, whichever snapshot that
// was built from.
uint64_t full_store_among_faults(uint64_t seed, bool tracing);

}  // namespace tercet::sim
