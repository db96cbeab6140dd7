#include "platform/trace/trace.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::trace {

Trace::Trace(TraceSource source, RealTime from)
    : source_(std::move(source)), from_(from), until_(from) {}

void Trace::add(RealTime at, GuestId guest, const Event& event) {
  encode_to(events_[guest], at, event);
  extend(at);
}

void Trace::extend(RealTime until) { until_ = std::max(until_, until); }

std::vector<GuestId> Trace::guests() const {
  std::vector<GuestId> guests;
  for (const auto& [guest, events] : events_) guests.push_back(guest);
  return guests;
}

std::vector<Stamped> Trace::events_of(GuestId guest) const {
  std::vector<Stamped> events;
  const auto found = events_.find(guest);
  if (found == events_.end()) return events;
  for (Decoder decoder(found->second); !decoder.at_end();) decoder.get(events.emplace_back());
  return events;
}

}  // namespace tercet::trace
