#include "tools/lab/audit/timeline.h"

#include <algorithm>

namespace tercet::audit {

Timeline::Timeline(std::span<const record::Testimony> testimonies, Duration skew) : skew_(skew) {
  for (const record::Testimony& testimony : testimonies) {
    const record::Witness& witness = testimony.witness();
    zeros_.try_emplace(witness.clock, Moment{witness.wall_zero, static_cast<int>(zeros_.size())});
    const Moment zero = zero_of(witness);
    spans_[witness.node].push_back({zero + testimony.from(), zero + testimony.until()});
    in_order_.push_back(&testimony);
  }
  std::ranges::stable_sort(in_order_, {}, [this](const record::Testimony* testimony) {
    return (zero_of(testimony->witness()) + testimony->from()).time;
  });
}

bool Timeline::observed(const HostId& host, Moment from, Moment until) const {
  const auto found = spans_.find(host.value);
  return found != spans_.end() && std::ranges::any_of(found->second, [&](const Span& span) {
           return surely_before(span.from, from) && surely_before(until, span.until);
         });
}

}  // namespace tercet::audit
