// The timeout of one request of a Client.
//
// A loop that is behind reads only a few sockets in each turn, but fires every timer that is due.
// It could so give requests up while their responses lie unread. So a timeout is judged only once
// the loop has read all that had come by then, or has had ample turns to.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "common/runtime/running_clock.h"

namespace tercet::http {

class CallTimer {
 public:
  // `on_timeout` may destroy it. If `waits_without_limit`, a loop that never catches up never times
  // out. Stalls of `clock`, if there is one, put the timeout off.
  CallTimer(Loop& loop, bool waits_without_limit, Task on_timeout, RunningClock* clock = nullptr)
      : loop_(loop),
        clock_(clock),
        waits_without_limit_(waits_without_limit),
        timer_(loop.make_timer([this, on_timeout = std::move(on_timeout)] {
          if (!put_off()) on_timeout();
        })) {
    if (clock) user_.emplace(*clock);
  }
  CallTimer(CallTimer&&) = delete;

  void set(RealTime due) {
    if (clock_) stalled_ = clock_->stalled();
    waits_ = 0;
    timer_->set(due_ = due);
  }

 private:
  static constexpr int kMostWaits = 100;

  bool put_off() {
    if (clock_ && clock_->stalled() > stalled_) {
      set(due_ + (clock_->stalled() - stalled_));
      return true;
    }
    if (loop_.has_read_until(due_) || (!waits_without_limit_ && ++waits_ > kMostWaits))
      return false;
    // The later it is, the longer it waits, so that asking again leaves time to read.
    const RealTime now = loop_.now();
    timer_->set(now + std::clamp<Duration>(now - due_, 1ms, waits_without_limit_ ? 1000ms : 2ms));
    return true;
  }

  Loop& loop_;
  RunningClock* const clock_;
  const bool waits_without_limit_;
  std::optional<RunningClock::User> user_;
  std::unique_ptr<Timer> timer_;
  RealTime due_;
  Duration stalled_{};  // The clock's, when it was set.
  int waits_ = 0;
};

}  // namespace tercet::http
