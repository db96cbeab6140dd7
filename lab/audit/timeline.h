// Puts every node's clock on one calendar, and knows when each node was recording.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "platform/trace/trace.h"

namespace tercet::audit {

// Exactly comparable with a moment of the same clock, and only roughly with others.
struct Moment {
  WallTime time;
  int clock = 0;
};

class Timeline {
 public:
  Timeline(std::span<const trace::Trace> traces, Duration skew);

  const std::vector<const trace::Trace*>& in_order() const { return in_order_; }

  // Add a RealTime's time_since_epoch() to this, to place one of the source's stamps.
  Moment zero_of(const trace::TraceSource& source) const { return zeros_.at(source.clock); }

  bool surely_before(Moment first, Moment second) const {
    return first.time + (first.clock == second.clock ? 0ns : skew_) < second.time;
  }
  // Whether all that `host` did from `from` to `until` is in the trace.
  bool observed(const HostId& host, Moment from, Moment until) const;

 private:
  struct Span {
    Moment from;
    Moment until;
  };

  Duration skew_;
  std::vector<const trace::Trace*> in_order_;
  std::map<std::string, Moment> zeros_;
  std::map<std::string, std::vector<Span>> spans_;
};

inline Moment operator+(Moment zero, RealTime time) {
  return {zero.time + time.time_since_epoch(), zero.clock};
}

}  // namespace tercet::audit
