// Tells one short stall of a slow seat from trouble that lasts.
//
// TCP sends a lost packet again after 0.2, 0.6 and 1.4 s, so a machine that drops off the network
// for a second is heard again after 1.4. That makes a healthy seat slow. A learner is built for it
// all the same, since there may be no time for that later. But the learner takes the seat only once
// the trouble has lasted, or at the last moment at which that costs the guest no pause.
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
  // Whether a slow seat that is so far behind may yet turn out to be healthy.
  bool may_pass(Duration lag, RealTime now) const { return lag < kLastMoment && !has_lasted(now); }

 private:
  // Leaves time for a swap, which takes a sync and a write to etcd, before the seat is down.
  static constexpr Duration kLastMoment = kMaxGap - 400ms;
  // The longest stall that passes, and as long again for the seat to catch up.
  static constexpr Duration kShortStall = 3s;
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
