#include "net/poller.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

#include "base/clock.h"

namespace tercet::net {
namespace {

// Sockets get at least this long at a time, however overdue the timers are.
constexpr Duration kShortestSpell = 250us;

}  // namespace

Poller::Watch::~Watch() {
  want(false, false);
  for (epoll_event& event : poller_.undelivered_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

// One that wants nothing leaves the set, or an error would be reported all the same, for ever.
void Poller::Watch::want(bool read, bool write) {
  const uint32_t wanted = (read ? uint32_t{EPOLLIN} : 0) | (write ? uint32_t{EPOLLOUT} : 0);
  if (wanted == wanted_) return;
  const int how = wanted_ == 0 ? EPOLL_CTL_ADD : wanted == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  ReadyQueue& queue = priority_ == Priority::kLow ? poller_.low_ : poller_.main_;
  queue.change(how, descriptor_, wanted, this);
  if (priority_ == Priority::kUrgent) poller_.urgent_.change(how, descriptor_, wanted, this);
  wanted_ = wanted;
}

void Poller::Watch::set_priority(Priority priority) {
  if (priority == priority_) return;
  const uint32_t wanted = wanted_;
  want(false, false);
  priority_ = priority;
  want(wanted & EPOLLIN, wanted & EPOLLOUT);
}

Poller::Poller()
    : bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      alarm_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) {
  // Edge-triggered, so that they never have to be read.
  main_.change(EPOLL_CTL_ADD, alarm_.get(), EPOLLIN | EPOLLET, nullptr);
  main_.change(EPOLL_CTL_ADD, bell_.get(), EPOLLIN | EPOLLET, nullptr);
  main_.change(EPOLL_CTL_ADD, low_.descriptor(), EPOLLIN, &low_);
}

void Poller::wait(RealTime deadline) {
  if (undelivered_.empty()) collect(deadline);
  const RealTime latest = std::max(deadline, real_now() + kShortestSpell);
  while (!undelivered_.empty()) {
    const epoll_event event = undelivered_.front();
    undelivered_ = undelivered_.subspan(1);
    const auto* watch = static_cast<const Watch*>(event.data.ptr);
    if (!watch) continue;
    const uint32_t ready =
        watch->wanted_ & ((event.events & (EPOLLERR | EPOLLHUP)) ? ~0u : event.events);
    if (ready) watch->watcher_.on_ready(ready & EPOLLIN, ready & EPOLLOUT);
    if (real_now() >= latest) return;
  }
}

void Poller::doze(RealTime until) const {
  if (has_undelivered() || main_.crowded() || low_.crowded() || until <= real_now()) return;
  const timespec at = to_timespec(until);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, nullptr);
}

void Poller::collect(RealTime deadline) {
  const std::span room(events_);
  const bool sleep = deadline > real_now();
  if (sleep) set_alarm(deadline);
  size_t count = main_.take(room.first(kBatch), sleep);
  bool low_has_turn = false;
  for (epoll_event& event : room.first(count)) {
    if (event.data.ptr != &low_) continue;
    event.data.ptr = nullptr;
    low_has_turn = true;
  }
  if (main_.crowded()) count += urgent_.take(room.subspan(count, kBatch), false);
  if (low_has_turn) count += low_.take(room.subspan(count, kBatch), false);
  undelivered_ = room.first(count);
}

void Poller::set_alarm(RealTime deadline) {
  if (has_undelivered() || deadline <= real_now()) return wake();
  if (std::exchange(alarm_at_, deadline) == deadline) return;
  const itimerspec setting{.it_value =
                               deadline == RealTime::max() ? timespec{} : to_timespec(deadline)};
  TERCET_CHECK(timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

void Poller::wake() { eventfd_write(bell_.get(), 1); }

}  // namespace tercet::net
