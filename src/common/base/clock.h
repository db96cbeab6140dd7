// This machine's own clocks. Whatever has a Loop asks that instead, so that it can be simulated.
#pragma once

#include <ctime>

#include "common/base/time.h"

namespace tercet {

inline WallTime wall_now() { return std::chrono::system_clock::now(); }

// How far real time is ahead of CLOCK_MONOTONIC: just enough that its seconds begin with the
// calendar's. Gateways whose calendars agree then tick together, and a host serves them all with
// one sync. NTP slews both clocks alike, so once is enough. A calendar that is wrong, or is stepped
// later, costs only that saving.
inline Duration real_time_lead() {
  static const Duration lead =
      (wall_now().time_since_epoch() - std::chrono::steady_clock::now().time_since_epoch()) % 1s;
  return lead;
}

inline RealTime real_now() {
  return RealTime(std::chrono::steady_clock::now().time_since_epoch() + real_time_lead());
}

inline Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

// For system calls that take a time of CLOCK_MONOTONIC.
inline timespec to_timespec(RealTime time) {
  const Duration since = time.time_since_epoch() - real_time_lead();
  return {since / 1s, (since % 1s).count()};
}

}  // namespace tercet
