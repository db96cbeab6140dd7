// How long requests took, from their arrival at the gateway to the release of their replies.
// Counts in fixed buckets, because those can be added up over guests and subtracted over time.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet {

// Each bucket's upper bound. One more bucket takes the rest.
constexpr std::array<Duration, 16> kLatencyBounds = {
    2ms, 4ms, 6ms, 7ms, 8ms, 9ms, 10ms, 12ms, 15ms, 20ms, 25ms, 50ms, 100ms, 250ms, 1s, 2s};

struct Latencies {
  std::vector<uint64_t> counts = std::vector<uint64_t>(kLatencyBounds.size() + 1);
  Duration sum{};

  void add(Duration latency) {
    ++counts[std::ranges::lower_bound(kLatencyBounds, latency) - kLatencyBounds.begin()];
    sum += latency;
  }

  void add(const Latencies& more) {
    for (size_t at = 0; at < counts.size(); ++at) counts[at] += more.counts[at];
    sum += more.sum;
  }

  TERCET_FIELDS(counts, sum)
};

}  // namespace tercet
