#pragma once

#include <cstdint>

namespace tercet::sim {

// Among crashes, a guest's callers' token changes many times, and then its room for keys runs out.
// No repeat is taken for a stranger's, none is carried out twice, and every 202 is honoured.
uint64_t tokens_and_full_keys(uint64_t seed, bool tracing);

// A default guest's keys outgrow its memory, while hosts are lost and its pages rot. None is
// carried out twice within its lifetime, and each is new again after that.
uint64_t keys_on_disk(uint64_t seed, bool tracing);

}  // namespace tercet::sim
