// A guest's clock, as one gateway keeps it for one epoch: its own real time, plus a fixed offset.
#pragma once

#include "protocol/core/median.h"

namespace tercet::protocol {

class EpochClock {
 public:
  explicit EpochClock(const Timing& timing) : tick_(timing.tick), delay_(anchor_delay(timing)) {}

  // Makes the guest's clock read about `time` now. Anchors stay whole ticks, so that all of a
  // gateway's guests are sealed together and share frames.
  void resume_at(VirtualTime time, RealTime now) {
    offset_ += round_up(time + delay_, tick_) - anchor(now);
  }

  Duration offset() const { return offset_; }
  VirtualTime virtual_time(RealTime now) const {
    return VirtualTime(now.time_since_epoch() + offset_);
  }
  RealTime real_time(VirtualTime time) const { return RealTime(time.time_since_epoch() - offset_); }

  // Of an entry that is sealed on the tick that `now` is in.
  VirtualTime anchor(RealTime now) const { return virtual_time(round_down(now, tick_) + delay_); }
  // The first tick whose entry gets this anchor, or a later one.
  RealTime tick_for(VirtualTime anchor) const {
    return round_up(real_time(anchor) - delay_, tick_);
  }

 private:
  Duration tick_;
  Duration delay_;
  Duration offset_{};
};

}  // namespace tercet::protocol
