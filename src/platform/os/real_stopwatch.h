// The Stopwatch of a real machine.
#pragma once

#include "common/base/clock.h"
#include "common/runtime/stopwatch.h"

namespace tercet::net {

class RealStopwatch final : public Stopwatch {
 public:
  void restart() override { start_ = real_now(); }
  Duration elapsed() override { return real_now() - start_; }

 private:
  RealTime start_ = real_now();
};

}  // namespace tercet::net
