// Offloads work as a loop does, and adds up the processor time that the work is given. Set against
// the time that has passed, that tells a long job from a starved one.
#pragma once

#include "common/runtime/loop.h"

namespace tercet {

// It may be destroyed before its jobs have ended.
class CpuMeter {
 public:
  virtual ~CpuMeter() = default;

  // As Loop::offload().
  virtual void offload(Lane lane, Task work, Task done) = 0;
  // By all its jobs, those that are still running included.
  virtual Duration used() const = 0;
};

}  // namespace tercet
