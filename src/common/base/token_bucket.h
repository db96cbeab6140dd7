#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace tercet {

// Allows a steady rate, and a burst of one second's worth.
class TokenBucket {
 public:
  explicit TokenBucket(uint32_t per_second) : cost_(Duration(1s) / std::max(per_second, 1u)) {}

  // However many tokens it costs, one is given whenever the bucket is full.
  bool take(RealTime now, unsigned tokens = 1) {
    const RealTime paid_until = std::max(paid_until_, now) + tokens * cost_;
    if (paid_until > now + 1s && paid_until_ > now) return false;
    paid_until_ = paid_until;
    return true;
  }

 private:
  Duration cost_;
  RealTime paid_until_ = RealTime::min();
};

}  // namespace tercet
