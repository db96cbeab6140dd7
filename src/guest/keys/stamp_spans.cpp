#include "guest/keys/stamp_spans.h"

#include <algorithm>

namespace tercet::replica {

bool StampSpans::covers(Stamp stamp, Stamp now) const {
  const auto span = std::ranges::lower_bound(spans_, stamp, {}, &Span::last);
  return span != spans_.end() && span->first <= std::max(stamp, now);
}

void StampSpans::add(Stamp stamp, Duration adjacent) {
  const auto next = std::ranges::upper_bound(spans_, stamp, {}, &Span::first);
  if (next != spans_.begin() && stamp <= next[-1].last + adjacent / 1ms) {
    next[-1].last = std::max(next[-1].last, stamp);
    return;
  }
  spans_.insert(next, {stamp, stamp});
  if (spans_.size() > kMaxSpans) close_narrowest_gap();
}

bool StampSpans::is_valid() const {
  Stamp last = kNoStamp;
  for (const Span& span : spans_) {
    if (span.first <= std::exchange(last, span.last) || span.last < span.first) return false;
  }
  return last <= kMaxStamp && spans_.size() <= kMaxSpans;
}

void StampSpans::add_all(const StampSpans& others) {
  std::vector<Span> all(spans_.size() + others.spans_.size());
  std::ranges::merge(spans_, others.spans_, all.begin(), {}, &Span::first, &Span::first);
  spans_.clear();
  for (const Span& span : all) {
    if (spans_.empty() || span.first > spans_.back().last) spans_.push_back(span);
    spans_.back().last = std::max(spans_.back().last, span.last);
  }
  while (spans_.size() > kMaxSpans) close_narrowest_gap();
}

void StampSpans::close_narrowest_gap() {
  const auto gap_before = [](auto span) { return span->first - span[-1].last; };
  auto narrowest = spans_.begin() + 1;
  for (auto span = narrowest; span != spans_.end(); ++span) {
    if (gap_before(span) < gap_before(narrowest)) narrowest = span;
  }
  narrowest[-1].last = narrowest->last;
  spans_.erase(narrowest);
}

}  // namespace tercet::replica
