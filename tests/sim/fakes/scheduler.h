// The one true clock of a simulation, and everything that is yet to happen, in order.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "common/runtime/loop.h"

namespace tercet::sim {

// Time since the simulation began. No node can read it.
using Instant = Duration;

class Scheduler {
 public:
  // Whose events wait together and die together: one process.
  struct Owner {
    Instant paused_until{};
  };
  struct Handle {
    uint32_t slot = 0;
    uint64_t serial = 0;
  };

  Instant now() const { return now_; }
  uint64_t steps() const { return steps_; }

  // Events of one instant happen in the order in which they were scheduled.
  Handle after(Duration delay, Task task, const Owner* owner = nullptr);
  // Harmless if it has happened.
  void cancel(Handle handle);
  void cancel_all_of(const Owner* owner);

  void run_for(Duration duration);
  // Asks `done` after every event. False if `patience` ran out first.
  bool run_until(const std::function<bool()>& done, Duration patience = 60s);

 private:
  struct Slot {
    Task task;
    const Owner* owner = nullptr;
    uint64_t serial = 0;
  };
  struct Due {
    Instant when;
    uint64_t order;
    Handle handle;

    bool operator<(const Due& other) const {
      return when != other.when ? when > other.when : order > other.order;
    }
  };

  bool step(Instant limit);
  Task take(uint32_t slot);

  Instant now_{};
  uint64_t serials_ = 0;
  uint64_t steps_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::priority_queue<Due> queue_;
};

}  // namespace tercet::sim
