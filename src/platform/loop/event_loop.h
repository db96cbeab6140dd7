// The real Loop: one thread that waits for sockets, timers and the work of other threads.
#pragma once

#include <functional>
#include <initializer_list>
#include <memory>

#include "common/runtime/loop.h"
#include "platform/loop/priority.h"

namespace tercet::net {

class Poller;
class Resolver;

// Whatever was made with a loop must be destroyed before it, and only one thread may run it.
// Making one also raises the process's limits on open files and on stacks.
class EventLoop final : public Loop {
 public:
  struct Options {
    // Threads start only when there is work for them.
    unsigned guest_threads = 0;  // 0 for one per core that the process may use, at most 8.
    unsigned bulk_threads = 4;
  };

  // Of the loop's thread, to one core. See platform/os/core_pin.h.
  enum class Pinning { kNever, kWhileHarmless };

  // How many threads the guests' lane has with these options.
  static unsigned guest_threads(const Options& options);

  EventLoop() : EventLoop(Options{}) {}
  explicit EventLoop(Options options);
  ~EventLoop() override;

  // Returns after stop(), and may then be called again. While the caller's thread runs offloaded
  // work, callbacks come on another, but never two at once.
  void run(Pinning pinning = Pinning::kNever);
  // Runs until `condition` holds, which is asked after every turn and at least every 10 ms.
  // False if `timeout` passed or stop() was called first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  // These two may be called from any thread.
  void stop();
  void post(Task task);

  // Calls `task` on the loop whenever one of `signals` arrives. One loop per process may ask.
  void on_signals(std::initializer_list<int> signals, Task task);

  // Waits for offloaded work that has begun, and drops the rest with every callback still due.
  // Call it once the loop has stopped, before destroying anything that such work refers to.
  void abandon_work();

  RealTime now() const override;
  WallTime wall_time() const override;
  void on_calendar_step(Task task) override;
  Bytes random_bytes(size_t count) override;
  RealTime received_at() const override;
  std::optional<RealTime> received_after() const override;
  bool has_read_until(RealTime time) const override;
  bool has_read_links_until(RealTime time) const override;
  std::unique_ptr<Timer> make_timer(Task on_fire) override;
  std::unique_ptr<Timer> make_punctual_timer(Task on_fire) override;
  void defer(Task task) override;
  void doze_until(RealTime when) override;
  void offload(Lane lane, Task work, Task done) override;
  std::unique_ptr<CpuMeter> make_cpu_meter() override;
  std::unique_ptr<Stopwatch> make_stopwatch() override;
  // Handshakes have lanes of their own, so that no snapshot and no client can hold up a new link.
  enum class HandshakeLane {
    kLinks,
    kClients,     // Beside a loop that never sleeps, these get three tenths of its core,
    kCatchingUp,  // and these get half.
  };
  void offload_handshake(HandshakeLane lane, Task work, Task done);

  Poller& poller();
  Resolver& resolver();

 private:
  struct Parts;

  std::unique_ptr<Parts> parts_;
};

}  // namespace tercet::net
