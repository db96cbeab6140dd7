// The timeout of one request of a Client.
//
// A loop that is behind reads only a few sockets in each turn, but fires every timer that is due.
// A client with many requests could so give all of them up while their responses lie unread, repeat
// them, and be too busy with that ever to read again. So if the client excuses its own delays, a
// timeout is judged only once the loop has read all that had come by then.
#pragma once

#include <algorithm>
#include <memory>

#include "common/runtime/loop.h"

namespace tercet::http {

class CallTimer {
 public:
  // `on_timeout` may destroy it.
  CallTimer(Loop& loop, bool waits_for_reading, Task on_timeout)
      : timer_(
            loop.make_timer([this, &loop, waits_for_reading, on_timeout = std::move(on_timeout)] {
              if (!waits_for_reading || loop.has_read_until(due_)) return on_timeout();
              // The later it is, the longer it waits, so that asking again leaves time to read.
              const RealTime now = loop.now();
              timer_->set(now + std::clamp<Duration>(now - due_, 1ms, 1s));
            })) {}
  CallTimer(CallTimer&&) = delete;

  void set(RealTime due) { timer_->set(due_ = due); }

 private:
  std::unique_ptr<Timer> timer_;
  RealTime due_;
};

}  // namespace tercet::http
