// The bytes a second that have been confirmed in the last few seconds.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/time.h"

namespace tercet::gateway {

class RecentSpeed {
 public:
  RecentSpeed() = default;
  explicit RecentSpeed(RealTime since) : added_at_(since) {}

  void add(size_t bytes, RealTime now) {
    const double passed = to_seconds(std::min(now - std::exchange(added_at_, now), kFadesIn));
    const double kept = std::exp(-passed / to_seconds(kFadesIn));
    bytes_ = bytes_ * kept + bytes;
    seconds_ = seconds_ * kept + passed;
  }
  // Zero until it has been measured for long enough.
  double per_second() const { return seconds_ < to_seconds(kLeastSpan) ? 0 : bytes_ / seconds_; }

 private:
  static constexpr Duration kFadesIn = 4s;
  static constexpr Duration kLeastSpan = 500ms;

  RealTime added_at_;
  double bytes_ = 0;
  double seconds_ = 0;
};

}  // namespace tercet::gateway
