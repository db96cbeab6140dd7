// The Stopwatch of a real machine.
//
// A thread's CPU time takes a system call to read, and two of those cost as much as a payment. So
// it is read only if a recent lap was long. Other laps count as having computed nothing.
#pragma once

#include "common/base/clock.h"
#include "common/runtime/stopwatch.h"

namespace tercet::net {

class RealStopwatch final : public Stopwatch {
 public:
  // Less than a slice. A guest that falls behind its clock uses up one slice after another.
  static constexpr Duration kLongLap = 400us;
  static constexpr unsigned kLapsMeasuredAfterLongOne = 16;

  void restart() override {
    start_ = real_now();
    is_measured_ = laps_to_measure_ > 0;
    if (!is_measured_) return;
    --laps_to_measure_;
    cpu_at_start_ = thread_cpu_time();
  }
  Duration elapsed() override {
    const Duration lap = real_now() - start_;
    if (lap >= kLongLap) laps_to_measure_ = kLapsMeasuredAfterLongOne;
    return lap;
  }
  Duration computed() override { return is_measured_ ? thread_cpu_time() - cpu_at_start_ : 0ns; }

 private:
  RealTime start_ = real_now();
  Duration cpu_at_start_{};
  unsigned laps_to_measure_ = kLapsMeasuredAfterLongOne;
  bool is_measured_ = false;
};

}  // namespace tercet::net
