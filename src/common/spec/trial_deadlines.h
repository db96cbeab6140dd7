// How often a guest would have slipped at deadlines other than its own. See DeadlineMeter.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "common/spec/ladder.h"

namespace tercet {

// All that a cluster may choose, and some that only an operator can.
constexpr auto kTrialDeadlines = std::to_array<Duration>(
    {2ms,  3ms,  4ms,  5ms,  6ms,  7ms,  8ms,  10ms, 12ms, 13ms, 17ms, 19ms,  21ms,
     25ms, 27ms, 29ms, 33ms, 35ms, 37ms, 42ms, 45ms, 51ms, 60ms, 76ms, 100ms, 200ms});

using SlipsByDeadline = std::array<uint64_t, kTrialDeadlines.size()>;

// Counted since the epoch began, or since a host got its seat.
struct DeadlineTrials {
  struct Without {
    HostId host;
    SlipsByDeadline slips{};
  };

  Timing timing;
  Epoch epoch;
  Duration counted_for{};
  uint64_t steps = 0;
  uint64_t late_steps = 0;  // The slips of that kind that it really had.
  SlipsByDeadline as_it_was{};
  std::vector<Without> without;  // For each seat, had it been silent.
};

}  // namespace tercet
