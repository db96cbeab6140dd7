// Measures the gap between replicas: how long ago the second-fastest passed a point in the log.
// The slowest sets no pace for anything, since that would be the leak.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/ids.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {

class Pace {
 public:
  // The last entry that the second-fastest replica has executed.
  Index passed() const { return marks_.empty() ? 0 : marks_.back().index; }

  // `took` is how long ago that entry was sealed.
  void advance(Index index, Duration took, RealTime now) {
    if (index <= passed()) return;
    marks_.push_back({index, now, took});
    // Lags beyond the bound need not be told apart.
    while (marks_.size() > 1 && now - marks_[1].when > kMaxGap) marks_.pop_front();
  }

  Duration lag(Index executed, RealTime now) const {
    return executed >= passed() ? 0ns : now - first_after(executed).when;
  }

  // No two hosts are quite alike, so work that takes them all seconds spreads them out too.
  bool is_slow(Index executed, RealTime now) const {
    return executed < passed() &&
           lag(executed, now) > std::max(kSlowLag, first_after(executed).took / 4);
  }

 private:
  struct Mark {
    Index index;
    RealTime when;
    Duration took;
  };

  const Mark& first_after(Index executed) const {
    return *std::ranges::upper_bound(marks_, executed, {}, &Mark::index);
  }

  std::deque<Mark> marks_;
};

}  // namespace tercet::protocol
