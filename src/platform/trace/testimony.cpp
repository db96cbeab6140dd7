#include "platform/trace/testimony.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::record {

Testimony::Testimony(Witness witness, RealTime from)
    : witness_(std::move(witness)), from_(from), until_(from) {}

void Testimony::add(RealTime at, GuestId guest, const Event& event) {
  encode_to(events_[guest], at, event);
  extend(at);
}

void Testimony::extend(RealTime until) { until_ = std::max(until_, until); }

std::vector<GuestId> Testimony::guests() const {
  std::vector<GuestId> guests;
  for (const auto& [guest, events] : events_) guests.push_back(guest);
  return guests;
}

std::vector<Stamped> Testimony::events_of(GuestId guest) const {
  std::vector<Stamped> events;
  const auto found = events_.find(guest);
  if (found == events_.end()) return events;
  for (Decoder decoder(found->second); !decoder.at_end();) decoder.get(events.emplace_back());
  return events;
}

}  // namespace tercet::record
