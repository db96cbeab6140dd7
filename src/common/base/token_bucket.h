#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace tercet {

// Allows a steady rate, and a burst of one period's worth.
class TokenBucket {
 public:
  explicit TokenBucket(uint32_t per_period, Duration period = 1s)
      : period_(period), cost_(period / std::max(per_period, 1u)) {}

  // However many tokens it costs, one is given whenever the bucket is full.
  bool take(RealTime now, unsigned tokens = 1) {
    const RealTime paid_until = std::max(paid_until_, now) + tokens * cost_;
    if (paid_until > now + period_ && paid_until_ > now) return false;
    paid_until_ = paid_until;
    return true;
  }

 private:
  Duration period_;
  Duration cost_;
  RealTime paid_until_ = RealTime::min();
};

}  // namespace tercet
