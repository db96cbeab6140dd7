// How one gateway tells another which callers' token it accepted a request by: see Arrival::token.
#pragma once

#include "common/base/hash.h"

namespace tercet {

// For Arrival::token, from the hash that a spec has.
inline uint64_t mark_of_token(ByteView hex_hash) { return checksum(hex_hash) | 1; }
// Marks are odd, so these are no token's.
constexpr uint64_t kNoToken = 2;       // The guest needed none.
constexpr uint64_t kNewerToken = 4;    // A gateway with newer settings than ours took the request.
constexpr uint64_t kSiblingToken = 6;  // Its tenant, or a guest of that one, needs none.
inline bool is_mark_of_a_token(uint64_t mark) { return mark % 2 == 1; }

}  // namespace tercet
