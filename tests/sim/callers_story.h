#pragma once

#include <cstdint>

namespace tercet::sim {

// Among crashes, a guest's callers' token changes many times, and then its room for keys runs out.
// No repeat is taken for a stranger's, none is carried out twice, and every 202 is honoured.
uint64_t tokens_and_full_keys(uint64_t seed, bool tracing);

}  // namespace tercet::sim
