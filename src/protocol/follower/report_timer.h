// When a follower must next report. Reports are due by the guest's clock, which a follower knows
// only through its gateway's.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace tercet::protocol {

class ReportTimer {
 public:
  static constexpr VirtualTime kAtOnce{};

  // The gateway's clock, less this host's: see LinkClock.
  void set_gateway_lead(Duration lead) { gateway_lead_ = lead; }
  // The guest's clock, less the gateway's.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  // The guest's clock, less this host's.
  Duration lead() const { return gateway_lead_ + clock_offset_; }
  VirtualTime virtual_time(RealTime now) const {
    return VirtualTime(now.time_since_epoch() + lead());
  }

  void report_by(VirtualTime time) { due_ = std::min(due_.value_or(time), time); }
  void on_reported() { due_.reset(); }

  // The earlier of what report_by() asked for and `also`.
  std::optional<RealTime> next(std::optional<VirtualTime> also) const {
    if (!due_ && !also) return std::nullopt;
    const VirtualTime due = std::min(due_.value_or(kNever), also.value_or(kNever));
    return due == kAtOnce ? RealTime::min() : RealTime(due.time_since_epoch() - lead());
  }

 private:
  Duration gateway_lead_{};
  Duration clock_offset_{};
  std::optional<VirtualTime> due_;
};

}  // namespace tercet::protocol
