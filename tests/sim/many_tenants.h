// A story in which guests belong to several tenants, whom placement should keep apart.
#pragma once

#include <cstdint>

namespace tercet::sim {

// Any faults, in a cluster that is often too small for the rules. The census checks the reports.
uint64_t many_tenants(uint64_t seed, bool tracing);

}  // namespace tercet::sim
