// A node's view of time and threads. Gateways, hosts and controllers touch the world only through
// the interfaces of this folder, so the simulator can run them unchanged.
//
// Everything here is called, and calls back, on the loop, one thing at a time. No callback is ever
// made from inside the call that asked for it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace tercet {

using Task = std::function<void()>;

// Destroying a timer cancels it, also from inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Fires once, at or after `when`. Replaces any earlier setting.
  virtual void set(RealTime when) = 0;
  virtual void cancel() = 0;
};

// Where blocking or long work runs. No lane ever waits for another.
enum class Lane {
  kLog,    // One at a time, in order: the log's writes and syncs.
  kGuest,  // A pool, first come first served: short slices of guest code.
  kBulk,   // A pool: snapshots, modules, and whatever else may take long.
};

class CpuMeter;
class Stopwatch;

class Loop {
 public:
  virtual ~Loop() = default;

  virtual RealTime now() const = 0;
  virtual WallTime wall_time() const = 0;
  // Calls `task` whenever wall_time() has been stepped. It replaces any earlier one.
  virtual void on_calendar_step(Task task) = 0;
  virtual Bytes random_bytes(size_t count) = 0;

  // When the machine received the last of the bytes that this callback is for, however long they
  // then waited for the loop. In any other callback it is now().
  virtual RealTime received_at() const { return now(); }
  // Messages of one link that are read together all have the received_at() of the newest. An older
  // one came between this time, when its socket was last found empty, and that. For the newest, and
  // in any other callback, it is empty.
  virtual std::optional<RealTime> received_after() const { return std::nullopt; }
  // Whether all that the machine had received by `time` has been passed to its callbacks.
  virtual bool has_read_until(RealTime) const { return true; }
  // Whether no link to another node has been waiting since then to be read. Unlike that, this soon
  // comes true however many clients there are.
  virtual bool has_read_links_until(RealTime) const { return true; }

  virtual std::unique_ptr<Timer> make_timer(Task on_fire) = 0;
  // For what outsiders can time. It waits only for the callback that is running.
  virtual std::unique_ptr<Timer> make_punctual_timer(Task on_fire) {
    return make_timer(std::move(on_fire));
  }

  // Runs `task` after the events that are ready now: the place to batch their effects.
  virtual void defer(Task task) = 0;

  // A hint: until then, let messages gather instead of waking for each. Timers still fire,
  // and messages are read before any but a punctual one does.
  virtual void doze_until(RealTime) {}

  // Runs `work` on a thread of `lane`, then `done` on the loop. When the loop is torn down, work
  // that has begun is waited for and the rest is dropped.
  virtual void offload(Lane lane, Task work, Task done) = 0;
  virtual std::unique_ptr<CpuMeter> make_cpu_meter() = 0;
  virtual std::unique_ptr<Stopwatch> make_stopwatch() = 0;
};

}  // namespace tercet
