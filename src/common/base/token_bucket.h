#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace tercet {

// Allows a steady rate, and a burst of one second's worth.
class TokenBucket {
 public:
  explicit TokenBucket(uint32_t per_second) : cost_(Duration(1s) / std::max(per_second, 1u)) {}

  bool take(RealTime now) {
    const RealTime paid_until = std::max(paid_until_, now) + cost_;
    if (paid_until > now + 1s) return false;
    paid_until_ = paid_until;
    return true;
  }

 private:
  Duration cost_;
  RealTime paid_until_ = RealTime::min();
};

}  // namespace tercet
