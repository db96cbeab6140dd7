#include "platform/loop/standby_thread.h"

#include <pthread.h>
#include <sys/timerfd.h>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "platform/os/core_pin.h"

namespace tercet::net {

StandbyThread::StandbyThread(Poller& poller, std::function<bool()> take_turn)
    : poller_(poller),
      take_turn_(std::move(take_turn)),
      alarm_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
      post_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event nothing{}, each_ring{.events = EPOLLIN | EPOLLET};
  TERCET_CHECK(epoll_ctl(post_.get(), EPOLL_CTL_ADD, poller_.descriptor(), &nothing) == 0);
  TERCET_CHECK(epoll_ctl(post_.get(), EPOLL_CTL_ADD, alarm_.get(), &each_ring) == 0);
  thread_ = std::thread([this] { serve(); });
}

StandbyThread::~StandbyThread() {
  {
    const std::lock_guard lock(loop_);
    dismissed_ = true;
    set_alarm(real_now());
  }
  thread_.join();
}

void StandbyThread::stand_in_during(const Task& work, RealTime overdue_at) {
  {
    const std::lock_guard lock(loop_);
    in_charge_ = true;
    set_alarm(overdue_at);
  }
  work();
  in_charge_ = false;  // Before the lock, which a busy standby thread might otherwise keep taking.
  const std::lock_guard lock(loop_);
  if (listening_) listen(false);
}

void StandbyThread::serve() {
  unpin_this_thread();
  pthread_setname_np(pthread_self(), "standby");
  while (true) {
    if (epoll_event event; epoll_wait(post_.get(), &event, 1, -1) != 1) continue;
    const std::lock_guard lock(loop_);
    if (dismissed_) return;
    if (in_charge_ && take_turn_()) listen(true);
  }
}

// A time that was set before may have rung already, and is set again.
void StandbyThread::set_alarm(RealTime when) {
  const bool is_off = when == RealTime::max();
  if (is_off && alarm_at_ == when) return;
  alarm_at_ = when;
  const itimerspec setting{.it_value = is_off ? timespec{} : to_timespec(when)};
  TERCET_CHECK(timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

void StandbyThread::listen(bool listening) {
  listening_ = listening;
  epoll_event event{.events = listening ? EPOLLIN | EPOLLONESHOT : 0u};
  TERCET_CHECK(epoll_ctl(post_.get(), EPOLL_CTL_MOD, poller_.descriptor(), &event) == 0);
}

}  // namespace tercet::net
