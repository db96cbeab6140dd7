// Lengthens the deadline of a guest whose machines often miss it by a little.
//
// Each such hiccup is a slip. Left alone they would spend the whole budget, and the next failover
// would find nothing in reserve. So a guest that keeps having them takes one of the first rungs
// early, where they stop, and loses none of its speed or rate for it. This follows from its slips
// alone, so it reveals nothing more than they do.
#pragma once

#include <algorithm>
#include <optional>

#include "common/model/ladder.h"

namespace tercet::protocol {

class Hiccups {
 public:
  // A slip that this rung would not have prevented is an outage, and no reason to climb.
  static constexpr Rung kHighestRung = 4;

  // They are paid off more slowly than slips, so that the budget refills even while they go on.
  explicit Hiccups(const Timing& timing)
      : allowed_(timing.slip_burst / 8),
        refill_(timing.slip_refill * 3 / 2),
        highest_(std::min(kHighestRung, top_rung(timing) - 1)),
        longest_(deadline_on(timing, highest_)) {}

  // A slip has ended, `waited` after its step began.
  void note(Duration waited, VirtualTime now) {
    if (waited <= longest_ && rung(now) < highest_) paid_at_ = std::max(paid_at_, now) + refill_;
  }
  void owe_at_least(VirtualTime paid_at) { paid_at_ = std::max(paid_at_, paid_at); }
  VirtualTime paid_at() const { return paid_at_; }

  Rung rung(VirtualTime now) const {
    return std::clamp<int64_t>(owed(now) - allowed_, 0, highest_);
  }
  std::optional<VirtualTime> next_descent(VirtualTime now) const {
    if (rung(now) == 0) return std::nullopt;
    return paid_at_ - (owed(now) - 1) * refill_;
  }

 private:
  int64_t owed(VirtualTime now) const {
    return paid_at_ <= now ? 0 : (paid_at_ - now - 1ns) / refill_ + 1;
  }

  int64_t allowed_;
  Duration refill_;
  Rung highest_;
  Duration longest_;
  VirtualTime paid_at_;
};

}  // namespace tercet::protocol
