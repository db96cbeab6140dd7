// How offloaded work learns how long it has been running. Unlike the loop's clock, it may be read
// on any thread, by one at a time.
#pragma once

#include "common/base/time.h"

namespace tercet {

class Stopwatch {
 public:
  virtual ~Stopwatch() = default;

  virtual void restart() = 0;
  // Real time, so a thread that is kept off its core does not hold its lane any longer for that.
  virtual Duration elapsed() = 0;
};

}  // namespace tercet
