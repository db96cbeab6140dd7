// The three clocks. Mixing them is our worst bug, so each is a type of its own.
#pragma once

#include <chrono>

namespace tercet {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

struct VirtualClock {
  using duration = Duration;
};

// A guest's clock, which starts at zero when the guest is deployed.
using VirtualTime = std::chrono::time_point<VirtualClock, Duration>;
constexpr VirtualTime kNever = VirtualTime::max();

// Its zero is not steady_clock's (see clock.h), so std::this_thread::sleep_until must refuse it.
struct RealClock {
  using duration = Duration;
};

// One process's monotonic clock. It means nothing in another process.
using RealTime = std::chrono::time_point<RealClock, Duration>;
// The calendar. It can be stepped, so nothing is paced by it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// The last multiple of `step` at or before `time`.
template <class Time>
constexpr Time round_down(Time time, Duration step) {
  const Duration rest = time.time_since_epoch() % step;
  return time - (rest < 0ns ? rest + step : rest);
}

// The first multiple of `step` at or after `time`.
template <class Time>
constexpr Time round_up(Time time, Duration step) {
  return round_down(time + step - 1ns, step);
}

constexpr double to_milliseconds(Duration duration) { return duration.count() / 1e6; }
constexpr Duration from_milliseconds(double count) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(count));
}
constexpr double to_seconds(Duration duration) { return duration.count() / 1e9; }

}  // namespace tercet
