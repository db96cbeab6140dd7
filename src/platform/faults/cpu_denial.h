// Takes the CPU away from every thread of this process, wherever each happens to be.
//
// A helper process sends SIGSTOP and SIGCONT. Unlike threads that spin, this costs other processes
// on the machine nothing, so one host of many can be slowed alone.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "common/base/time.h"

namespace tercet::net {

// Begins when it is made. Destroying it ends it.
class CpuDenial {
 public:
  struct Plan {
    Duration stopped;
    Duration running;
    RealTime until = RealTime::max();
  };

  explicit CpuDenial(Plan plan);
  ~CpuDenial();

 private:
  static int run_helper(void* self);
  void alternate() const;
  void sleep_until(RealTime when) const;

  const Plan plan_;
  const int victim_;
  std::atomic<uint32_t> cancelled_ = 0;  // A futex.
  std::thread parent_;
};

}  // namespace tercet::net
