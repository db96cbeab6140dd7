// Says when the seats must be polled for offers before a batch is sealed. Each batch renews their
// offers, so only the first input after a lull waits for a poll.
//
// It follows the guest's own arrivals, and not which offers have really come. So no host can move
// the tick on which an input is sealed.
#pragma once

#include "protocol/median.h"

namespace tercet::protocol {

class Canvass {
 public:
  explicit Canvass(const Timing& timing) : timing_(timing) {}

  // For each tick on which inputs are due. If true, they wait for the next.
  bool needs_poll(RealTime tick) {
    // Never twice running, or a gateway that is late for every tick would seal nothing.
    polled_ = !polled_ && takes_offers(timing_) && tick > renewed_until_;
    // The offers last two ticks longer, since their renewal takes over one to arrive.
    renewed_until_ = tick + timing_.grace - timing_.tick;
    return polled_;
  }

 private:
  Timing timing_;
  RealTime renewed_until_ = RealTime::min();
  bool polled_ = false;
};

}  // namespace tercet::protocol
