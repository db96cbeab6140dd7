#include "net/ready_queue.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/clock.h"

namespace tercet::net {

ReadyQueue::ReadyQueue()
    : set_(epoll_create1(EPOLL_CLOEXEC)), marker_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  change(EPOLL_CTL_ADD, marker_.get(), EPOLLIN | EPOLLET, &marker_);
}

void ReadyQueue::change(int how, int descriptor, uint32_t events, void* tag) {
  epoll_event event{.events = events, .data = {.ptr = tag}};
  TERCET_CHECK(epoll_ctl(set_.get(), how, descriptor, &event) == 0);
}

size_t ReadyQueue::take(std::span<epoll_event> into, bool sleep) {
  const int outcome = epoll_wait(set_.get(), into.data(), into.size(), sleep ? -1 : 0);
  TERCET_CHECK(outcome >= 0 || errno == EINTR);
  const size_t count = std::max(outcome, 0);
  const bool full = count == into.size();
  if (full || marker_sent_) follow_marker(into.first(count), full);
  return count;
}

void ReadyQueue::follow_marker(std::span<epoll_event> taken, bool full) {
  const RealTime now = real_now();
  ahead_of_marker_ += taken.size();
  const Crowd found{now - marker_sent_.value_or(now), ahead_of_marker_};
  crowd_ = {std::max(crowd_.wait, found.wait), std::max(crowd_.size, found.size)};
  for (epoll_event& event : taken) {
    if (event.data.ptr != &marker_) continue;
    event.data.ptr = nullptr;
    crowd_ = full ? found : Crowd{};
    marker_sent_.reset();
  }
  if (full && !marker_sent_) {
    marker_sent_ = now;
    ahead_of_marker_ = 0;
    eventfd_write(marker_.get(), 1);
  }
}

}  // namespace tercet::net
