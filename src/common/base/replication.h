// How many copies of a guest there are. These numbers are named, not configurable: the median rule
// and the placement rule are written for three, and say so with a static_assert.
#pragma once

#include <cstddef>

namespace tercet {

// The voting replicas of a protected guest.
constexpr size_t kSeats = 3;
// A majority of them: enough to save an input, or to release an output.
constexpr size_t kQuorum = kSeats / 2 + 1;
// Seats are replaced one at a time.
constexpr size_t kMaxLearners = 1;
// A very large guest has a second standby, which stays while the first is the learner.
constexpr size_t kMaxReserves = 1;

}  // namespace tercet
