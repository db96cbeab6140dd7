// Hosts are many and mostly quiet, so a host gives back the memory that a burst made it take.
#pragma once

#include <ctime>
#include <memory>

#include "common/runtime/loop.h"

namespace tercet::host {

class HeapTrimmer {
 public:
  explicit HeapTrimmer(Loop& loop);

 private:
  void trim_if_quiet();

  Loop& loop_;
  std::clock_t cpu_used_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::host
