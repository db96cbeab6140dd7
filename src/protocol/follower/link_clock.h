// How a host follows a gateway's clock.
//
// A frame cannot arrive before it is sent. So each frame from the gateway bounds the difference
// between the two clocks from below, and its echo bounds it from above. The estimate moves only
// when it is outside those bounds. A slow host or network merely widens them, and so moves nothing:
// averaging would have let a neighbour's noise into the clock.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/core/frame.h"

namespace tercet::protocol {

class LinkClock {
 public:
  void observe(const FrameHeader& header, RealTime arrived) {
    const Duration at_least = header.sent_at - arrived.time_since_epoch();
    echo_ = -at_least;
    if (lead_ && header.echo) lead_ = std::min(*lead_, *header.echo);
    lead_ = std::max(lead_.value_or(at_least), at_least);
  }

  // The gateway's clock, less this host's.
  Duration lead() const { return lead_.value_or(0ns); }

  // See FrameHeader::echo.
  std::optional<Duration> echo() const { return echo_; }

 private:
  std::optional<Duration> lead_;
  std::optional<Duration> echo_;
};

}  // namespace tercet::protocol
