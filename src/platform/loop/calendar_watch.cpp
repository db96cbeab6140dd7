#include "platform/loop/calendar_watch.h"

#include <sys/timerfd.h>

#include <limits>

#include "common/base/check.h"

namespace tercet::net {

CalendarWatch::CalendarWatch(Poller& poller, Task on_step)
    : on_step_(std::move(on_step)),
      timer_(timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC | TFD_NONBLOCK)),
      watch_(poller, timer_.get(), *this, Party::kUrgent) {
  arm();
  watch_.want(/*read=*/true, /*write=*/false);
}

void CalendarWatch::arm() {
  const itimerspec never{.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
  const int flags = TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET;
  // After a step the kernel reports that once more, though it does arm the timer.
  TERCET_CHECK(timerfd_settime(timer_.get(), flags, &never, nullptr) == 0 || errno == ECANCELED);
}

void CalendarWatch::on_ready(bool, bool) {
  arm();
  on_step_();
}

}  // namespace tercet::net
