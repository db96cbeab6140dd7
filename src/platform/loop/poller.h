// The one place where a loop sleeps. A wait is one system call, and neither a socket whose wants do
// not change nor a deadline that stays costs another.
//
// epoll is edge-triggered, so that what is ready waits in our queue and not in the kernel's. There
// it can be served fairly, and its wait can be seen.
#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <optional>
#include <span>

#include "common/base/time.h"
#include "platform/loop/fair_queue.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

class Poller {
 public:
  class Watcher {
   public:
    // Called when it comes to hold, and now and then when it no longer does. Use up what is ready,
    // or call rearm(). An end or an error counts as ready, again and again.
    virtual void on_ready(bool readable, bool writable) = 0;
    // A hint that on_ready() will follow. All that are found ready together are told in a row, so
    // that their fetches overlap.
    virtual void prefetch() const {}

   protected:
    ~Watcher() = default;
  };

  // Destroy it before closing the descriptor. That is allowed inside any callback.
  class Watch : private FairQueue::Member {
   public:
    // For work that only takes turns with the sockets. Each expect_bytes() asks for one turn.
    static constexpr int kNoDescriptor = -1;

    // At first it wants nothing.
    Watch(Poller& poller, int descriptor, Watcher& watcher, Party party = Party::kOrdinary)
        : Member(poller.queue_, party),
          poller_(poller),
          descriptor_(descriptor),
          watcher_(watcher) {}
    ~Watch();

    void want(bool read, bool write);
    // Asks for another call, if what it wants is still ready.
    void rearm();
    // Asks for another call as readable, without asking the kernel: there are likely to be bytes,
    // and has_read_until() must not overlook them.
    void expect_bytes();
    // It has more to move than the kernel will hold, so a doze would stall it.
    void note_bulk();
    using Member::join;

   private:
    friend class Poller;

    void note(uint32_t events, RealTime last_look, RealTime now);
    void set_aside();
    void bring_back(RealTime now);
    void deliver();

    Poller& poller_;
    const int descriptor_;
    Watcher& watcher_;
    uint32_t wanted_ = 0;
    uint32_t reported_ = 0;  // And not yet delivered.
    bool muted_ = false;
    RealTime unready_at_ = RealTime::max();
    RealTime bulk_until_;
    std::optional<std::list<Watch*>::iterator> place_aside_;
  };

  // While one lasts, the loop should not doze: something is under way that takes round trips.
  class StayAwake {
   public:
    explicit StayAwake(Poller& poller) : poller_(poller) { ++poller_.vigils_; }
    StayAwake(const StayAwake&) = delete;
    ~StayAwake() { --poller_.vigils_; }

   private:
    Poller& poller_;
  };

  Poller();

  // Sleeps until something is ready, wake() is called or `deadline` comes, and calls the watchers.
  // If they run for long or past the deadline, the rest are left for the next call. Some are called
  // even if the deadline has passed, but none from `curfew` on.
  void wait(RealTime deadline, RealTime curfew = RealTime::max());
  // The same, but what becomes ready and is not moving bulk is left for the next wait().
  void wait_for_bulk(RealTime deadline, RealTime curfew);
  // Sleeps whatever becomes ready, until then or until wake() is called. It may return sooner.
  void doze(RealTime until);
  bool may_doze(RealTime now) const {
    return !has_undelivered() && vigils_ == 0 && now >= watchful_until_;
  }
  // From now on one socket's bulk does not make the loop read the others any sooner. A peer that
  // pipelines can tell when it is read, and would so see its neighbours' uploads.
  void keep_bulk_apart() { keeps_bulk_apart_ = true; }
  bool may_wait_for_bulk(RealTime now) const {
    return keeps_bulk_apart_ && vigils_ == 0 && now < watchful_until_;
  }
  // For how long its loop has had work without a break. Any thread may ask.
  Duration busy_for(RealTime now) const { return now - std::min(now, awake_since_.load()); }
  // The same, less twice the time that went to sockets that are not urgent. Those get only what the
  // loop's other work leaves, so while they get half, that work is not behind.
  Duration pressed_for(RealTime now) const { return now - std::min(now, pressed_since_.load()); }
  // Ends the current wait or doze, or else the next. Any thread may call.
  void wake();

  // For another thread to sleep on. After set_alarm(), it is readable whenever wait(deadline) would
  // not sleep.
  int descriptor() const { return set_.get(); }
  void set_alarm(RealTime deadline);
  bool has_undelivered() const { return queue_.size() > 0; }
  bool has_read_until(RealTime time) const {
    return collected_until_ >= time && !has_undelivered() && aside_.empty();
  }
  // Of the urgent party alone. Whatever has become ready since may still be waiting.
  bool has_read_urgent_until(RealTime time) const;
  FairQueue& queue() { return queue_; }

  // Every socket reads into this, so that an idle one has no buffer.
  std::span<char> read_buffer() { return buffer_; }
  // The kernel's, for the bytes that a watcher has read. It lasts until that watcher returns.
  std::optional<RealTime> receive_stamp;
  // Of those bytes, some lie behind the message that is being passed on.
  bool more_was_read = false;
  // While a watcher is being called: its peer has sent all that it will.
  bool peer_has_ended = false;
  // And the last look that did not find it ready. RealTime::max() if that is not known.
  RealTime unready_at = RealTime::max();

 private:
  enum Sleeper : uint32_t { kAwake, kDozing, kRung };

  void change(int how, int descriptor, uint32_t events, void* tag);
  // Lines up all that is ready, and returns the time.
  RealTime collect(RealTime deadline);
  void serve(RealTime now, RealTime curfew);
  void set_awake_since(RealTime time) { pressed_since_ = awake_since_ = time; }

  Descriptor set_;
  Descriptor bell_;
  Descriptor alarm_;
  RealTime alarm_at_ = RealTime::max();
  RealTime collected_until_;  // What was ready by then has been lined up.
  FairQueue queue_;
  std::atomic<uint32_t> sleeper_ = kAwake;  // A futex.
  size_t vigils_ = 0;
  RealTime watchful_until_;
  bool keeps_bulk_apart_ = false;
  bool takes_only_bulk_ = false;
  std::list<Watch*> aside_;  // Ready, but not yet in the queue.
  std::atomic<RealTime> awake_since_ = RealTime::max();
  std::atomic<RealTime> pressed_since_ = RealTime::max();
  std::array<epoll_event, 256> events_;
  std::array<char, 64 << 10> buffer_;
};

}  // namespace tercet::net
