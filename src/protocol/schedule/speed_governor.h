// Halves the speed of a guest whose hosts have fallen a second behind with its computing.
//
// A guest that always computes, on hosts that are slower than its clock, would otherwise be frozen
// and refuse requests every few seconds. But one large batch looks the same. So the speed comes
// back after 8 s, and stays away for longer only if the hosts then fall behind again.
#pragma once

#include <algorithm>

#include "common/spec/ladder.h"
#include "protocol/schedule/remedy_length.h"

namespace tercet::protocol {

class SpeedGovernor {
 public:
  // From this tick on. The caller has charged a slip.
  void halve(VirtualTime now) {
    slowdown_ = std::min(slowdown(now) + kSixthsToHalve, kMostSlowdown);
    slowed_until_ = length_.begin(now, now);
  }
  // From an entry of an earlier gateway.
  void inherit(unsigned slowdown, VirtualTime slowed_until, VirtualTime anchor) {
    slowdown_ = slowdown;
    slowed_until_ = std::min(slowed_until, anchor + kLongest);
  }

  // See slowed_mips().
  unsigned slowdown(VirtualTime now) const {
    if (slowdown_ == 0 || now < slowed_until_) return slowdown_;
    const int64_t regained = kSixthsToHalve * (1 + (now - slowed_until_) / kShortest);
    return std::max<int64_t>(0, slowdown_ - regained);
  }
  // Its speed doubles then, and again after each further 8 s.
  VirtualTime slowed_until() const { return slowed_until_; }
  VirtualTime has_full_speed_at() const {
    return slowed_until_ + (std::max(slowdown_, 1u) - 1) / kSixthsToHalve * kShortest;
  }

 private:
  static constexpr unsigned kMostSlowdown = 40;  // A thousandth of its speed is left.
  static constexpr Duration kShortest = 8s;
  static constexpr Duration kLongest = 512s;

  RemedyLength length_{{.shortest = kShortest, .longest = kLongest, .calm = 1min}};
  unsigned slowdown_ = 0;
  VirtualTime slowed_until_;
};

}  // namespace tercet::protocol
