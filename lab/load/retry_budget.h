// Keeps one client's retries in proportion to its answers.
//
// Requests go out at their times, answered or not. If each retried by itself, a backlog would
// multiply the load that made it, and so outlast its cause. Here each answer pays for two retries,
// so a backlog is gone within a few round trips once the guest has room. Those that nothing has
// paid for wait, oldest request first.
#pragma once

#include <algorithm>
#include <map>

#include "common/base/token_bucket.h"
#include "common/runtime/loop.h"

namespace tercet::load {

class RetryBudget {
 public:
  // With no answers at all: this many at once, and then one in each kFreeEvery.
  static constexpr uint32_t kBurst = 1000;
  static constexpr Duration kFreeEvery = 10ms;

  explicit RetryBudget(Loop& loop) : loop_(loop), timer_(loop.make_timer([this] { release(); })) {}

  // `retry` is called in its turn, or else at `deadline`. It must not destroy the budget.
  void wait(RealTime deadline, Task retry) {
    if (waiting_.empty()) timer_->set(loop_.now());
    waiting_.emplace(deadline, std::move(retry));
  }

  void note_answer() {
    earned_ = std::min(earned_ + kForEachAnswer, kBurst);
    if (!waiting_.empty()) timer_->set(loop_.now());
  }

 private:
  static constexpr uint32_t kForEachAnswer = 2;
  // A thread that is this far behind needs its time for its other guests.
  static constexpr Duration kBehind = 20ms;

  bool pay(RealTime now) {
    if (earned_ == 0 || !loop_.has_read_until(now - kBehind)) return free_.take(now);
    --earned_;
    return true;
  }

  void release() {
    const RealTime now = loop_.now();
    while (!waiting_.empty() && (waiting_.begin()->first <= now || pay(now)))
      waiting_.extract(waiting_.begin()).mapped()();
    if (!waiting_.empty()) timer_->set(now + kFreeEvery);
  }

  Loop& loop_;
  std::unique_ptr<Timer> timer_;
  std::multimap<RealTime, Task> waiting_;
  TokenBucket free_{kFreeEvery, kBurst};
  uint32_t earned_ = 0;
};

}  // namespace tercet::load
