#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace tercet {

// Allows a steady rate, and a burst. Unless that is given, it is one second's worth.
class TokenBucket {
 public:
  explicit TokenBucket(uint32_t per_second) : cost_(Duration(1s) / std::max(per_second, 1u)) {}
  TokenBucket(Duration one_in, uint32_t burst) : cost_(one_in), depth_(burst * one_in) {}

  bool take(RealTime now) {
    const RealTime paid_until = std::max(paid_until_, now) + cost_;
    if (paid_until > now + depth_ && paid_until_ > now) return false;
    paid_until_ = paid_until;
    return true;
  }

  bool is_full(RealTime now) const { return paid_until_ <= now; }

 private:
  Duration cost_;
  Duration depth_ = 1s;
  RealTime paid_until_ = RealTime::min();
};

}  // namespace tercet
