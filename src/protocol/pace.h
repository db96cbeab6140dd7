// Measures the gap between replicas: how long ago the second-fastest passed a point in the log.
// The slowest sets no pace for anything, since that would be the leak.
#pragma once

#include <algorithm>
#include <deque>

#include "base/ids.h"
#include "protocol/limits.h"

namespace tercet::protocol {

class Pace {
 public:
  // The last entry that the second-fastest replica has executed.
  Index passed() const { return marks_.empty() ? 0 : marks_.back().index; }

  void advance(Index index, RealTime now) {
    if (index <= passed()) return;
    marks_.push_back({index, now});
    // Lags beyond the bound need not be told apart.
    while (marks_.size() > 1 && now - marks_[1].when > kMaxGap) marks_.pop_front();
  }

  Duration lag(Index executed, RealTime now) const {
    if (executed >= passed()) return 0ns;
    const auto mark = std::ranges::upper_bound(marks_, executed, {}, &Mark::index);
    return now - mark->when;
  }

 private:
  struct Mark {
    Index index;
    RealTime when;
  };
  std::deque<Mark> marks_;
};

}  // namespace tercet::protocol
