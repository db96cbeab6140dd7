// How often a guest would have slipped at deadlines other than its own. See DeadlineMeter.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/model/spec.h"

namespace tercet {

constexpr std::array<Duration, 16> kTrialDeadlines = {
    2ms, 3ms, 4ms, 5ms, 6ms, 7ms, 8ms, 10ms, 12ms, 15ms, 20ms, 30ms, 40ms, 60ms, 100ms, 200ms};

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
