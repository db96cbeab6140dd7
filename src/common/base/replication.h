// How many copies of a guest there are. These numbers are named, not configurable: the median rule
// and the placement rule are written for three, and say so with a static_assert.
#pragma once

#include <cstddef>

namespace tercet {

// The voting replicas of a protected guest. No input is delivered while fewer vote.
constexpr size_t kSeats = 3;
// Some guests have one more, so that one host's failure changes nothing: see docs/placement.md.
constexpr size_t kMostSeats = 4;
// Of either number: enough to save an input, or to release an output.
constexpr size_t kQuorum = 2;
// Seats are replaced one at a time. A guest with three has room for a reserve too.
constexpr size_t kMaxLearners = 1;

}  // namespace tercet
