// How tenants share something that is bounded: none may hold more than it leaves free.
//
// This is the dynamic threshold of Choudhury and Hahne. One tenant alone gets half, and whatever
// the greedy do, room is left for a modest one. It needs no count of the tenants.
#pragma once

#include <cstdint>

namespace tercet::controller {

// `own` and `all` both include what is being asked for.
constexpr bool is_fair_share(uint64_t own, uint64_t all, uint64_t capacity) {
  return all + own <= capacity;
}

}  // namespace tercet::controller
