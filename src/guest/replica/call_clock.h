// Keeps a guest's own timeout for a call from running out ahead of the gateway's.
//
// The problem: a guest that tells its gateway to give a call 2 s often sets a timer for the same
// 2 s. But the guest's time runs through a pause in which the call cannot leave, or its result
// cannot be sealed. So the guest would give up a call that the server answers at once.
//
// The gateway times a call from when it is sent, and always brings a result. So the guest's
// monotonic clock stands a little short of each open call's timeout, until that result has come.
// It catches up when the guest next waits. The calendar never stands, and requests are served.
//
// All of this follows from the guest's own calls and the times of its inputs, so it tells nothing
// new of hosts. A time that is *shown* is virtual time less the lag.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/fields.h"
#include "guest/process/clock.h"

namespace tercet::replica {

class CallClock {
 public:
  Duration lag() const { return lag_; }
  void set_lag(Duration lag) { lag_ = lag; }
  // The latest time that waiting may show.
  VirtualTime limit() const { return calls_.empty() ? guest::kNever : calls_.front().limit; }

  void open(uint64_t number, VirtualTime now, Duration timeout) {
    const VirtualTime runs_out = now - lag_ + timeout;
    const Open call{number, runs_out - std::min(timeout / kShareSpared, kMostSpared), runs_out};
    calls_.insert(std::ranges::upper_bound(calls_, call.limit, {}, &Open::limit), call);
  }
  // Returns the shown time at which its timeout runs out, unless it is not open.
  std::optional<VirtualTime> close(uint64_t number) {
    const auto found = std::ranges::find(calls_, number, &Open::number);
    if (found == calls_.end()) return std::nullopt;
    const VirtualTime runs_out = found->runs_out;
    calls_.erase(found);
    return runs_out;
  }
  void close_all() { calls_.clear(); }

  TERCET_FIELDS(lag_, calls_)

 private:
  // The guest set its timer before it called, and its instructions take time even while the clock
  // stands.
  static constexpr int kShareSpared = 8;
  static constexpr Duration kMostSpared = 500ms;

  struct Open {
    uint64_t number = 0;
    VirtualTime limit;
    VirtualTime runs_out;

    TERCET_FIELDS(number, limit, runs_out)
  };

  Duration lag_{};
  std::vector<Open> calls_;  // By their limits.
};

}  // namespace tercet::replica
