// An unbroken stretch of one node's trace. Whatever the node did between `from` and `until` is
// in it, so within that time an event that is missing did not happen.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/model/trace.h"

namespace tercet::trace {

struct TraceSource {
  std::string node;    // The host's or gateway's id.
  std::string clock;   // Traces that name the same clock have comparable RealTimes.
  WallTime wall_zero;  // The calendar time at which that clock read zero.

  bool operator==(const TraceSource&) const = default;
  TERCET_FIELDS(node, clock, wall_zero)
};

struct Stamped {
  RealTime at;
  Event event;

  TERCET_FIELDS(at, event)
};

class Trace {
 public:
  Trace(TraceSource source, RealTime from);

  void add(RealTime at, GuestId guest, const Event& event);
  // Nothing else happened until then.
  void extend(RealTime until);

  const TraceSource& source() const { return source_; }
  RealTime from() const { return from_; }
  RealTime until() const { return until_; }

  std::vector<GuestId> guests() const;
  std::vector<Stamped> events_of(GuestId guest) const;

 private:
  TraceSource source_;
  RealTime from_;
  RealTime until_;
  // Kept encoded, at a third of the size, since a busy minute is tens of millions of events.
  std::map<GuestId, Bytes> events_;
};

}  // namespace tercet::trace
