// Limits how often a tenant is given new hosts by chance. Each such draw may put it beside the
// guest that it wants to listen to.
#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace tercet::controller {

// Eight at once, and then one in ten minutes. A tenant with over six guests gets one an hour for
// each, and as many more at once.
class DrawRation {
 public:
  DrawRation() = default;
  DrawRation(Duration debt, RealTime now) : paid_at_(now + debt) {}

  bool has_one(RealTime now) const { return debt(now) <= (kBurst - 1) * kLongestGap; }
  // A draw that cannot be avoided is charged even if there is none left.
  void charge(size_t guests, RealTime now) {
    const Duration gap = std::min(kLongestGap, kGapForAGuest / std::max<int64_t>(guests, 1));
    paid_at_ = now + std::min(debt(now) + gap, kMostDebt);
  }
  Duration debt(RealTime now) const { return paid_at_ <= now ? 0ns : paid_at_ - now; }

  static constexpr int kBurst = 8;
  static constexpr Duration kLongestGap = 10min;

 private:
  static constexpr Duration kGapForAGuest = 1h;
  static constexpr Duration kMostDebt = 24h;

  RealTime paid_at_ = RealTime::min();
};

}  // namespace tercet::controller
