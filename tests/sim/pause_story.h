// The promise of 2 s, judged by clients' replies alone, and not by what nodes say of themselves.
#pragma once

#include <cstdint>

namespace tercet::sim {

// A seat or the gateway is lost, in half of the seeds together with the leading controller.
uint64_t pause_as_clients_see_it(uint64_t seed, bool tracing);

}  // namespace tercet::sim
