#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace tercet::http {

// Tells for how long a client has taken none of the bytes that wait for it.
class StallWatch {
 public:
  explicit StallWatch(RealTime now) : since_(now) {}

  // To be called now and then, with all that was ever written and how much of that is unsent.
  Duration look(RealTime now, uint64_t written, size_t backlog) {
    if (backlog == 0 || written - backlog != taken_) since_ = now;
    taken_ = written - backlog;
    return now - since_;
  }

 private:
  RealTime since_;
  uint64_t taken_ = 0;
};

}  // namespace tercet::http
