// Tells one short stall of a slow seat from trouble that lasts.
//
// TCP takes 200 ms to send a lost packet again, and 600 ms if it is lost twice. That makes a
// healthy seat slow for a moment. A learner is built for it all the same, since there may be no
// time for that later. But the learner takes the seat only once the trouble has lasted.
#pragma once

#include <algorithm>

#include "protocol/core/limits.h"

namespace tercet::protocol {

class StallMeter {
 public:
  // Call it at least whenever the answer changes.
  void observe(bool is_slow, RealTime now) {
    slow_for_ = slow_for(now);
    is_slow_ = is_slow;
    observed_at_ = now;
  }

  // Stalls that follow each other closely add up. So this holds between them too.
  bool has_lasted(RealTime now) const { return slow_for(now) >= kShortStall; }
  // As last observed, the seat is slow, and may yet turn out to be healthy.
  bool may_pass() const { return is_slow_ && slow_for_ < kShortStall; }

 private:
  // Beyond kSlowLag. With that, it is well under half of kMaxGap.
  static constexpr Duration kShortStall = 600ms;
  // Time in which the seat keeps up makes up for a tenth as much.
  static constexpr int kRecovery = 10;
  // So after the longest trouble, a seat is cleared once it has kept up for half a second.
  static constexpr Duration kMost = kShortStall + 500ms / kRecovery;

  Duration slow_for(RealTime now) const {
    const Duration passed = now - observed_at_;
    return std::clamp(slow_for_ + (is_slow_ ? passed : -passed / kRecovery), 0ns, kMost);
  }

  Duration slow_for_{};
  bool is_slow_ = false;
  RealTime observed_at_;
};

}  // namespace tercet::protocol
