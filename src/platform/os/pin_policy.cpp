#include "platform/os/pin_policy.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace tercet::net {
namespace {

// These three are shares of the time. A thread that runs less has nothing to gain.
constexpr double kLeastUse = 0.01;
// One that runs more keeps its caches warm by itself, and a pin only lengthens its rare waits.
constexpr double kMostUse = 0.1;
// 0.4 ms in each default tick. Two quiet hosts on one core wait less than that.
constexpr double kHarmlessWait = 0.05;
// On a crowded machine a thread waits wherever it is, and by amounts that vary.
constexpr double kWaitMargin = 1.5;
// The machine may have emptied since the thread was last free.
constexpr Duration kComparisonLasts = 4s;
// A pin that fails sooner than this doubles the time to the next try.
constexpr Duration kGoodPin = 1s;
constexpr Duration kLeastBackoff = 50ms;
constexpr Duration kMostBackoff = 16s;

}  // namespace

bool PinPolicy::review(const Usage& usage) {
  const Usage before = std::exchange(last_, usage);
  TERCET_CHECK(usage.at > before.at);
  const double period = to_seconds(usage.at - before.at);
  const double wait = to_seconds(usage.waited - before.waited) / period;
  const double use = to_seconds(usage.ran - before.ran) / period;
  if (use < kLeastUse || use > kMostUse) {
    is_pinned_ = false;
  } else if (!is_pinned_) {
    wait_when_free_ = wait;
    pinned_at_ = usage.at;
    is_pinned_ = usage.at >= next_try_at_;
  } else {
    const Duration age = usage.at - pinned_at_;
    const double usual = age < kComparisonLasts ? kWaitMargin * wait_when_free_ : 0;
    if (wait <= usual + kHarmlessWait) return true;
    backoff_ = age < kGoodPin ? std::clamp(2 * backoff_, kLeastBackoff, kMostBackoff) : 0ns;
    next_try_at_ = usage.at + backoff_;
    is_pinned_ = false;
  }
  return is_pinned_;
}

}  // namespace tercet::net
