// A Poller on level-triggered epoll. A wait is one system call, timeout included, and a socket
// whose wants do not change costs no other.
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "net/descriptor.h"
#include "net/poller.h"

namespace tercet::net {
namespace {

class EpollPoller final : public Poller {
 public:
  EpollPoller() {
    // Edge-triggered, so that it never has to be read.
    epoll_event bell{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
    TERCET_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, bell_.get(), &bell) == 0);
  }

  std::unique_ptr<Watch> watch(int descriptor, Watcher& watcher) override {
    return std::make_unique<EpollWatch>(*this, descriptor, watcher);
  }

  void wait(RealTime now, RealTime deadline) override {
    const int64_t left = deadline > now ? (deadline - now).count() : 0;
    const timespec timeout{left / 1'000'000'000, left % 1'000'000'000};
    const int count = epoll_pwait2(epoll_.get(), events_.data(), events_.size(),
                                   deadline == RealTime::max() ? nullptr : &timeout, nullptr);
    TERCET_CHECK(count >= 0 || errno == EINTR);

    for (undelivered_ = std::span(events_).first(std::max(count, 0)); !undelivered_.empty();) {
      const epoll_event event = undelivered_.front();
      undelivered_ = undelivered_.subspan(1);
      if (event.data.ptr) static_cast<EpollWatch*>(event.data.ptr)->deliver(event.events);
    }
  }

  void wake() override { eventfd_write(bell_.get(), 1); }

 private:
  class EpollWatch final : public Watch {
   public:
    EpollWatch(EpollPoller& poller, int descriptor, Watcher& watcher)
        : poller_(poller), descriptor_(descriptor), watcher_(watcher) {}

    ~EpollWatch() override {
      want(false, false);
      for (epoll_event& event : poller_.undelivered_) {
        if (event.data.ptr == this) event.data.ptr = nullptr;
      }
    }

    // One that wants nothing leaves the set, or an error would be reported all the same, for ever.
    void want(bool read, bool write) override {
      const uint32_t wanted = (read ? uint32_t{EPOLLIN} : 0) | (write ? uint32_t{EPOLLOUT} : 0);
      if (wanted == wanted_) return;
      const int change = wanted_ == 0 ? EPOLL_CTL_ADD : wanted == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
      epoll_event event{.events = wanted, .data = {.ptr = this}};
      TERCET_CHECK(epoll_ctl(poller_.epoll_.get(), change, descriptor_, &event) == 0);
      wanted_ = wanted;
    }

    void deliver(uint32_t events) {
      const uint32_t ready = (events & (EPOLLERR | EPOLLHUP)) ? wanted_ : events & wanted_;
      if (ready) watcher_.on_ready(ready & EPOLLIN, ready & EPOLLOUT);
    }

   private:
    EpollPoller& poller_;
    const int descriptor_;
    Watcher& watcher_;
    uint32_t wanted_ = 0;
  };

  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  Descriptor bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::array<epoll_event, kEventsPerWait> events_;
  std::span<epoll_event> undelivered_;
};

}  // namespace

std::unique_ptr<Poller> make_epoll_poller() { return std::make_unique<EpollPoller>(); }

}  // namespace tercet::net
