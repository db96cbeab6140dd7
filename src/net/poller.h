// The one place where a loop sleeps: level-triggered epoll. A wait is one system call, and neither
// a socket whose wants do not change nor a deadline that stays costs another.
#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/time.h"
#include "net/descriptor.h"
#include "net/priority.h"
#include "net/ready_queue.h"

namespace tercet::net {

class Poller {
 public:
  class Watcher {
   public:
    // Called again and again for as long as it holds, and now and then when it no longer does. An
    // error counts as ready.
    virtual void on_ready(bool readable, bool writable) = 0;

   protected:
    ~Watcher() = default;
  };

  // Destroy it before closing the descriptor. That is allowed inside any callback.
  class Watch {
   public:
    // At first it wants nothing.
    Watch(Poller& poller, int descriptor, Watcher& watcher, Priority priority = Priority::kOrdinary)
        : poller_(poller), descriptor_(descriptor), watcher_(watcher), priority_(priority) {}
    Watch(const Watch&) = delete;
    ~Watch();

    void want(bool read, bool write);
    void set_priority(Priority priority);

   private:
    friend class Poller;

    Poller& poller_;
    const int descriptor_;
    Watcher& watcher_;
    Priority priority_;
    uint32_t wanted_ = 0;
  };

  Poller();

  // Sleeps until something is ready, wake() is called or `deadline` comes, and calls the watchers.
  // If they run past the deadline, the rest are left for the next call.
  void wait(RealTime deadline);
  // Sleeps whatever becomes ready, unless the last wait left something undelivered.
  void doze(RealTime until) const;
  // Ends the current wait, or else the next. Any thread may call.
  void wake();

  // For another thread to sleep on. After set_alarm(), it is readable whenever wait(deadline) would
  // not sleep.
  int descriptor() const { return main_.descriptor(); }
  void set_alarm(RealTime deadline);
  bool has_undelivered() const { return !undelivered_.empty(); }

  // Of the sockets that wait longest for their turn.
  Crowd crowd() const { return std::ranges::max(main_.crowd(), low_.crowd(), {}, &Crowd::wait); }

  // Every socket reads into this, so that an idle one has no buffer.
  std::span<char> read_buffer() { return buffer_; }

 private:
  static constexpr size_t kBatch = 32;

  void collect(RealTime deadline);

  ReadyQueue main_;
  ReadyQueue urgent_;  // Those are in the main one too. This is asked only when that is crowded.
  ReadyQueue low_;     // It has one place in the main one.
  Descriptor bell_;
  Descriptor alarm_;
  RealTime alarm_at_ = RealTime::max();
  std::array<epoll_event, 3 * kBatch> events_;
  std::span<epoll_event> undelivered_;
  std::array<char, 64 << 10> buffer_;
};

}  // namespace tercet::net
