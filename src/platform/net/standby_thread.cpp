#include "platform/net/standby_thread.h"

#include <pthread.h>

#include "common/base/check.h"

namespace tercet::net {

StandbyThread::StandbyThread(Poller& poller, std::function<bool()> take_turn)
    : poller_(poller), take_turn_(std::move(take_turn)), post_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event nothing{};
  TERCET_CHECK(epoll_ctl(post_.get(), EPOLL_CTL_ADD, poller_.descriptor(), &nothing) == 0);
  thread_ = std::thread([this] { serve(); });
}

StandbyThread::~StandbyThread() {
  {
    const std::lock_guard lock(loop_);
    dismissed_ = true;
    listen(true);
    poller_.wake();
  }
  thread_.join();
}

void StandbyThread::stand_in_during(const Task& work) {
  {
    const std::lock_guard lock(loop_);
    in_charge_ = true;
    listen(true);
  }
  work();
  in_charge_ = false;  // Before the lock, which a busy standby thread might otherwise keep taking.
  const std::lock_guard lock(loop_);
  listen(false);
}

void StandbyThread::serve() {
  pthread_setname_np(pthread_self(), "standby");
  while (true) {
    if (epoll_event event; epoll_wait(post_.get(), &event, 1, -1) != 1) continue;
    const std::lock_guard lock(loop_);
    if (dismissed_) return;
    if (in_charge_ && take_turn_()) listen(true);
  }
}

void StandbyThread::listen(bool listening) {
  epoll_event event{.events = listening ? EPOLLIN | EPOLLONESHOT : 0u};
  TERCET_CHECK(epoll_ctl(post_.get(), EPOLL_CTL_MOD, poller_.descriptor(), &event) == 0);
}

}  // namespace tercet::net
