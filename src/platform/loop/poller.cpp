#include "platform/loop/poller.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "common/base/clock.h"

namespace tercet::net {
namespace {

// Sockets get this long at a time, however overdue the timers are. Then we look for newly ready
// ones, which may be due before the rest.
constexpr Duration kSpell = 250us;
// Several round trips of a distant peer, whose window opens only as we read.
constexpr Duration kBulkMemory = 100ms;

}  // namespace

Poller::Watch::~Watch() {
  want(false, false);
  if (place_aside_) poller_.aside_.erase(*place_aside_);
}

// One that wants nothing leaves the set, or an error would be reported all the same.
void Poller::Watch::want(bool read, bool write) {
  const uint32_t wanted = (read ? EPOLLIN | EPOLLRDHUP : 0u) | (write ? uint32_t{EPOLLOUT} : 0);
  if (wanted == wanted_) return;
  const int how = wanted_ == 0 ? EPOLL_CTL_ADD : wanted == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  poller_.change(how, descriptor_, wanted, this);
  wanted_ = wanted;
}

void Poller::Watch::rearm() {
  if (wanted_ != 0) poller_.change(EPOLL_CTL_MOD, descriptor_, wanted_, this);
}

void Poller::Watch::expect_bytes() {
  reported_ |= EPOLLIN;
  line_up(real_now());
}

void Poller::Watch::note_bulk() {
  const RealTime now = real_now();
  poller_.watchful_until_ = bulk_until_ = now + kBulkMemory;
  bring_back(now);
}

void Poller::Watch::note(uint32_t events, RealTime last_look, RealTime now) {
  watcher_.prefetch();
  if (reported_ == 0) unready_at_ = last_look;
  // One that waits for long would be reported for every packet.
  if (reported_ != 0 && !std::exchange(muted_, true))
    poller_.change(EPOLL_CTL_MOD, descriptor_, 0, this);
  reported_ |= events;
  poller_.takes_only_bulk_&& now >= bulk_until_ ? set_aside() : line_up(now);
}

void Poller::Watch::set_aside() {
  if (!place_aside_) place_aside_ = poller_.aside_.insert(poller_.aside_.end(), this);
}

void Poller::Watch::bring_back(RealTime now) {
  if (!place_aside_) return;
  poller_.aside_.erase(*place_aside_);
  place_aside_.reset();
  line_up(now);
}

void Poller::Watch::deliver() {
  const uint32_t reported = std::exchange(reported_, 0);
  // An end may lie behind the last bytes, and it makes no second edge.
  if (std::exchange(muted_, false) || (reported & (EPOLLERR | EPOLLHUP | EPOLLRDHUP))) rearm();
  const uint32_t ready = wanted_ & ((reported & (EPOLLERR | EPOLLHUP)) ? ~0u : reported);
  poller_.peer_has_ended = reported & (EPOLLERR | EPOLLHUP | EPOLLRDHUP);
  poller_.unready_at = std::exchange(unready_at_, RealTime::max());
  if (ready) watcher_.on_ready(ready & EPOLLIN, ready & EPOLLOUT);
}

Poller::Poller()
    : set_(epoll_create1(EPOLL_CLOEXEC)),
      bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      alarm_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) {
  // Each ring is an edge, so they never have to be read.
  change(EPOLL_CTL_ADD, alarm_.get(), EPOLLIN, &alarm_);
  change(EPOLL_CTL_ADD, bell_.get(), EPOLLIN, nullptr);
}

void Poller::change(int how, int descriptor, uint32_t events, void* tag) {
  if (descriptor == Watch::kNoDescriptor) return;
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = tag}};
  TERCET_CHECK(epoll_ctl(set_.get(), how, descriptor, &event) == 0);
}

void Poller::wait(RealTime deadline, RealTime curfew) {
  while (!aside_.empty()) aside_.front()->bring_back(real_now());
  serve(collect(deadline), curfew);
}

void Poller::wait_for_bulk(RealTime deadline, RealTime curfew) {
  takes_only_bulk_ = true;
  const RealTime now = collect(deadline);
  takes_only_bulk_ = false;
  serve(now, curfew);
}

void Poller::serve(RealTime now, RealTime curfew) {
  const RealTime latest = std::min(now + kSpell, curfew);
  while (has_undelivered() && now < latest) {
    auto& watch = static_cast<Watch&>(queue_.take());
    const bool is_urgent = watch.party() == Party::kUrgent;
    watch.deliver();
    receive_stamp.reset();
    peer_has_ended = false;
    unready_at = RealTime::max();
    const RealTime began = std::exchange(now, real_now());
    queue_.charge(now - began);
    if (const RealTime since = pressed_since_; !is_urgent && since < now) {
      pressed_since_.store(std::min(now, since + 2 * (now - began)), std::memory_order_relaxed);
    }
  }
}

bool Poller::has_read_urgent_until(RealTime time) const {
  const auto is_unread = [&](const Watch* watch) {
    return watch && watch->party() == Party::kUrgent && watch->unready_at_ < time;
  };
  return collected_until_ >= time && std::ranges::none_of(aside_, is_unread) &&
         !is_unread(static_cast<const Watch*>(queue_.first_of(Party::kUrgent)));
}

void Poller::doze(RealTime until) {
  if (sleeper_.exchange(kDozing) != kRung) {
    const timespec at = to_timespec(until);
    set_awake_since(RealTime::max());
    syscall(SYS_futex, &sleeper_, FUTEX_WAIT_BITSET_PRIVATE, kDozing, &at, nullptr,
            FUTEX_BITSET_MATCH_ANY);
    set_awake_since(real_now());
  }
  sleeper_.exchange(kAwake);
}

RealTime Poller::collect(RealTime deadline) {
  const RealTime last_look = std::exchange(collected_until_, real_now());
  bool sleep = !has_undelivered() && deadline > collected_until_;
  if (sleep) {
    set_alarm(deadline);
    set_awake_since(RealTime::max());
  }
  for (;; sleep = false) {
    const int outcome = epoll_wait(set_.get(), events_.data(), events_.size(), sleep ? -1 : 0);
    TERCET_CHECK(outcome >= 0 || errno == EINTR);
    const size_t count = std::max(outcome, 0);
    const RealTime now = real_now();
    if (sleep) set_awake_since(now);
    for (const epoll_event& event : std::span(events_).first(count)) {
      if (event.data.ptr == &alarm_) {
        collected_until_ = std::max(collected_until_, std::min(alarm_at_, now));
      } else if (event.data.ptr) {
        static_cast<Watch*>(event.data.ptr)->note(event.events, last_look, now);
      }
    }
    if (count < events_.size()) return now;
  }
}

void Poller::set_alarm(RealTime deadline) {
  if (has_undelivered() || deadline <= real_now()) return wake();
  if (std::exchange(alarm_at_, deadline) == deadline) return;
  const itimerspec setting{.it_value =
                               deadline == RealTime::max() ? timespec{} : to_timespec(deadline)};
  TERCET_CHECK(timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

void Poller::wake() {
  if (sleeper_.exchange(kRung) == kDozing) {
    syscall(SYS_futex, &sleeper_, FUTEX_WAKE_PRIVATE, 1);
  } else {
    eventfd_write(bell_.get(), 1);
  }
}

}  // namespace tercet::net
