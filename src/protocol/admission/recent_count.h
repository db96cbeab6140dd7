// A running total, and what it was at each tick of the last few seconds.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/time.h"

namespace tercet::protocol {

class RecentCount {
 public:
  static constexpr Duration kHistory = 4096ms;

  // One that is earlier than the last counts as being at that.
  void add(uint64_t count, VirtualTime tick) {
    if (ticks_.empty() || ticks_.back().at < tick) {
      ticks_.push_back({tick, total_});
      while (tick - ticks_.front().at > kHistory + 1s) ticks_.pop_front();
    }
    total_ += count;
  }

  uint64_t total() const { return total_; }
  uint64_t before(VirtualTime time) const {
    if (ticks_.empty() || ticks_.back().at < time) return total_;
    return std::ranges::lower_bound(ticks_, time, {}, &Tick::at)->before;
  }
  uint64_t since(VirtualTime time) const { return total_ - before(time); }
  // Leaves out the last tick up to `time` that had any, which a replica there may still be running.
  uint64_t before_tick_at(VirtualTime time) const {
    const auto next = std::ranges::upper_bound(ticks_, time, {}, &Tick::at);
    return next == ticks_.begin() ? before(time) : std::prev(next)->before;
  }

 private:
  struct Tick {
    VirtualTime at;
    uint64_t before = 0;
  };

  std::deque<Tick> ticks_;
  uint64_t total_ = 0;
};

}  // namespace tercet::protocol
