// How long one replica has kept its guest's inputs waiting, by the gateway's own clock.
//
// CatchUpMonitor goes by what a host says that it has done, and a broken host can say for ever that
// it is hard at work. It can also run every entry and keep back the one proposal that a median
// needs. Neither shows as a lag. So the time for which a replica alone is awaited has a limit too.
//
// The time is forgiven slowly. Otherwise the host would take its place for an instant just before
// each limit, and then leave it again.
#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace tercet::protocol {

class HoldUpMeter {
 public:
  // Call it whenever `is_awaited` may have changed, and often while that holds.
  void observe(bool is_awaited, Duration limit, RealTime now) {
    const Duration passed = std::max(0ns, now - observed_at_);
    owed_ = std::clamp(is_awaited_ ? owed_ + passed : owed_ - passed / kForgivenIn, 0ns, 2 * limit);
    observed_at_ = now;
    is_awaited_ = is_awaited;
    is_past_limit_ = is_awaited && owed_ > limit;
  }

  bool is_awaited() const { return is_awaited_; }
  bool is_past_limit() const { return is_past_limit_; }

 private:
  static constexpr int kForgivenIn = 20;  // So many times its length.

  RealTime observed_at_;
  Duration owed_{};
  bool is_awaited_ = false;
  bool is_past_limit_ = false;
};

}  // namespace tercet::protocol
