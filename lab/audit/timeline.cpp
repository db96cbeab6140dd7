#include "lab/audit/timeline.h"

#include <algorithm>

namespace tercet::audit {

Timeline::Timeline(std::span<const trace::Trace> traces, Duration skew) : skew_(skew) {
  for (const trace::Trace& trace : traces) {
    const trace::TraceSource& source = trace.source();
    zeros_.try_emplace(source.clock, Moment{source.wall_zero, static_cast<int>(zeros_.size())});
    const Moment zero = zero_of(source);
    spans_[source.node].push_back({zero + trace.from(), zero + trace.until()});
    in_order_.push_back(&trace);
  }
  std::ranges::stable_sort(in_order_, {}, [this](const trace::Trace* trace) {
    return (zero_of(trace->source()) + trace->from()).time;
  });
}

bool Timeline::observed(const HostId& host, Moment from, Moment until) const {
  const auto found = spans_.find(host.value);
  return found != spans_.end() && std::ranges::any_of(found->second, [&](const Span& span) {
           return surely_before(span.from, from) && surely_before(until, span.until);
         });
}

}  // namespace tercet::audit
