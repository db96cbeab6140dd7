// How many requests a client thread may read for one tick.
//
// Pipelined requests cost the core thread more than they cost a client thread. If they queued at
// the core, every guest would wait behind a flood. So while the core is behind they are left in
// their sockets, which are read in fair shares, and where a flood waits behind itself. A
// few more are read all the while, of guests that ask for little.
//
// A core may stay behind whatever is left unread. After a second, the others' requests are read
// again, but only to be refused, which needs nothing of the core.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "common/base/time.h"

namespace tercet::gateway {

class IntakeLimit {
 public:
  struct CoreLoad {
    Duration busy_for{};  // See Poller::pressed_for().
    size_t untaken_bytes = 0;
  };

  bool is_paused() const { return is_paused_; }
  bool is_full() const { return is_full_; }
  bool refuses() const { return refuses_; }
  size_t per_tick() const { return refuses_ ? kMost : is_paused_ ? 0 : limit_; }
  size_t per_tick_with_the_quiet() const { return per_tick() + (is_full_ ? 0 : kLeast / 2); }

  // After each tick: how many were read for it.
  void note(size_t taken, CoreLoad core, RealTime now) {
    is_full_ = core.untaken_bytes > kMaxUntakenBytes;
    if (std::exchange(is_paused_, core.busy_for > kBehind || is_full_)) {
      last_paused_ = now;
    } else if (!is_paused_) {
      limit_ = std::min(kMost, limit_ + limit_ / 32);
    } else {
      paused_since_ = now;
      if (last_paused_ + kMemory > now) limit_ = std::max(kLeast, std::min(limit_, taken) * 3 / 4);
    }
    refuses_ = is_paused_ && now - paused_since_ > kLongestRest;
  }

 private:
  static constexpr size_t kLeast = 64;
  static constexpr size_t kMost = 1 << 16;
  // A core that is three quarters busy, and keeps up, often has no break for a tick or two.
  static constexpr Duration kBehind = 32ms;
  static constexpr size_t kMaxUntakenBytes = 64 << 20;
  // One pause may be a stall, which must leave no limit behind. Two so close are too much work.
  static constexpr Duration kMemory = 250ms;

  static constexpr Duration kLongestRest = 1s;

  size_t limit_ = kMost;
  RealTime paused_since_;
  bool refuses_ = false;
  bool is_paused_ = false;
  bool is_full_ = false;
  RealTime last_paused_ = RealTime::min();
};

}  // namespace tercet::gateway
