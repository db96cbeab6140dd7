// The Stopwatch of a real machine.
#pragma once

#include "common/base/clock.h"
#include "common/runtime/stopwatch.h"

namespace tercet::net {

class RealStopwatch final : public Stopwatch {
 public:
  void restart() override {
    start_ = real_now();
    cpu_at_start_ = thread_cpu_time();
  }
  Duration elapsed() override { return real_now() - start_; }
  Duration computed() override { return thread_cpu_time() - cpu_at_start_; }

 private:
  RealTime start_ = real_now();
  Duration cpu_at_start_ = thread_cpu_time();
};

}  // namespace tercet::net
