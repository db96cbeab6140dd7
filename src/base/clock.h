// This machine's own clocks. Whatever has a Loop asks that instead, so that it can be simulated.
#pragma once

#include <ctime>

#include "base/time.h"

namespace tercet {

inline RealTime real_now() { return std::chrono::steady_clock::now(); }
inline WallTime wall_now() { return std::chrono::system_clock::now(); }

// For system calls that take a time of CLOCK_MONOTONIC.
inline timespec to_timespec(RealTime time) {
  const Duration since = time.time_since_epoch();
  return {since / 1s, (since % 1s).count()};
}

}  // namespace tercet
