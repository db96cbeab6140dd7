#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "common/runtime/loop.h"

namespace tercet::net {

// A loop's timers, earliest first. Setting one makes no system call and allocates nothing.
class TimerQueue {
 public:
  std::unique_ptr<Timer> make_timer(Task on_fire);

  // RealTime::max() if none is set.
  RealTime earliest() const;
  // A timer that is set meanwhile waits for the next call, so none can keep the loop to itself.
  void fire_due(RealTime now);

 private:
  class Entry;
  // The number breaks ties in the order of setting.
  using Queue = std::map<std::pair<RealTime, uint64_t>, Entry*>;

  Queue queue_;
  uint64_t settings_ = 0;
};

}  // namespace tercet::net
