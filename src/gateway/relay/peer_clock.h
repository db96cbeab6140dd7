// How a gateway reads another's clock.
//
// It goes by the fastest of the recent frames, so a time that it converts includes the network's
// least delay and nothing of anybody's load. An average would let that load in.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace tercet::gateway {

class PeerClock {
 public:
  // Frames are forgotten after one or two of these, since clocks drift.
  static constexpr Duration kPeriod = 5s;
  // The fastest frame varies a little too. The estimate stands still for less than this.
  static constexpr Duration kTolerance = 100us;

  void observe(RealTime sent, RealTime received) {
    if (!lag_ || received - period_began_ > kPeriod) {
      period_began_ = received;
      least_before_ = std::exchange(least_, Duration::max());
    }
    least_ = std::min(least_, received - sent);
    const Duration least = std::min(least_, least_before_);
    if (!lag_ || std::chrono::abs(least - *lag_) > kTolerance) lag_ = least;
  }

  // What to add to the peer's times.
  Duration lag() const { return lag_.value_or(0ns); }

 private:
  std::optional<Duration> lag_;
  RealTime period_began_;
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
};

}  // namespace tercet::gateway
