// When each frame of one link reached this machine.
//
// A gateway that dozes reads several frames at once, and the kernel dates only the newest. Were the
// older ones given that date, a copy would seem the later the longer the gateway had dozed, and the
// deadline that seems needed would depend on the deadline. So such a frame is taken to have
// travelled for as long as the last one that the kernel did date.
//
// Whatever a host claims, a frame is never dated before a look that did not find it. So a copy that
// had not come when the gateway looked for it is seen to be late.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace tercet::gateway {

class FrameDater {
 public:
  // `sent_at` is by the host's clock. The others are Loop::received_after() and received_at().
  RealTime date(Duration sent_at, std::optional<RealTime> earliest, RealTime latest) {
    if (!earliest) transit_ = latest.time_since_epoch() - sent_at;
    if (!earliest || !transit_) return latest;
    return std::min(std::max(RealTime(sent_at + *transit_), *earliest), latest);
  }

 private:
  std::optional<Duration> transit_;  // With the difference between the two clocks.
};

}  // namespace tercet::gateway
