// Holds the requests that other gateways pass on to a fair share of this one.
//
// They come straight to the core thread. When that is behind, only this gateway's own clients are
// left unread, so a flood by way of another gateway would get its neighbours refused. So while
// those clients' queue stands behind the core, the most that one guest may pass on is cut. It is
// never cut below what any guest's own clients get.
#pragma once

#include <algorithm>
#include <functional>
#include <unordered_map>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/base/token_bucket.h"

namespace tercet::gateway {

class PassedShare {
 public:
  // `clients_wait` says how long this gateway's own clients now wait for the core.
  explicit PassedShare(std::function<Duration()> clients_wait)
      : clients_wait_(std::move(clients_wait)) {}

  void count_direct(GuestId guest, RealTime now) {
    end_period(now);
    most_direct_ = std::max(most_direct_, ++counts_[guest].direct);
  }

  bool admit_passed(GuestId guest, RealTime now) {
    end_period(now);
    size_t& passed = counts_[guest].passed;
    const bool is_quiet = limit_ < kMost && demands_[guest].stays_quiet(now);
    if (passed >= limit_ && !is_quiet) return false;
    most_passed_ = std::max(most_passed_, ++passed);
    return true;
  }

 private:
  static constexpr Duration kPeriod = 50ms;
  static constexpr Duration kLongWait = 50ms;
  static constexpr size_t kLeast = 10;  // In a period.
  static constexpr size_t kMost = 1 << 20;
  // A few periods of long waits may be a stall, which must refuse nothing. Five so close are too
  // much work.
  static constexpr int kPriceOfAWait = 10;

  struct Counts {
    size_t direct = 0;
    size_t passed = 0;
  };

  // One that asks for under 200 a second is never refused, whatever its bursts.
  struct Demand {
    TokenBucket bucket{200};
    RealTime busy_until = RealTime::min();

    bool stays_quiet(RealTime now) {
      if (!bucket.take(now)) busy_until = now + 2s;
      return now >= busy_until;
    }
  };

  void end_period(RealTime now) {
    if (now < period_ends_) return;
    if (now > period_ends_ + 1s) strain_ = 0, limit_ = kMost;
    const bool is_long = clients_wait_() > kLongWait;
    strain_ = std::clamp(strain_ + (is_long ? kPriceOfAWait : -1), 0, 6 * kPriceOfAWait);
    limit_ = is_long && strain_ > 4 * kPriceOfAWait
                 ? std::max({kLeast, most_direct_, most_passed_ / 2})
                 : std::min(kMost, limit_ + 1 + limit_ / 16);
    period_ends_ = now + kPeriod;
    counts_.clear();
    if (limit_ == kMost) demands_.clear();
    most_direct_ = most_passed_ = 0;
  }

  const std::function<Duration()> clients_wait_;
  std::unordered_map<GuestId, Counts> counts_;
  std::unordered_map<GuestId, Demand> demands_;  // While there is a limit.
  RealTime period_ends_;
  size_t most_direct_ = 0;
  size_t most_passed_ = 0;
  size_t limit_ = kMost;
  int strain_ = 0;
};

}  // namespace tercet::gateway
