#include "protocol/schedule/held_spans.h"

#include <algorithm>
#include <utility>

namespace tercet::protocol {

void HeldSpans::begin(HoldCause cause, VirtualTime from) {
  std::optional<VirtualTime>& since = since_.at(static_cast<size_t>(cause));
  if (!since) since = from;
}

void HeldSpans::end(HoldCause cause, VirtualTime until) {
  const auto since = std::exchange(since_.at(static_cast<size_t>(cause)), std::nullopt);
  if (since) add({*since, until});
}

void HeldSpans::add(HeldSpan span) {
  if (span.from >= span.until) return;
  if (ended_.size() < kMaxEnded) return ended_.push_back(span);
  HeldSpan& last = ended_.back();
  last = {std::min(last.from, span.from), std::max(last.until, span.until)};
}

void HeldSpans::add_standing_wait(HeldSpan span, Duration wait) {
  if (wait <= least_delay_) return;
  for (VirtualTime start = round_down(span.from, wait); start < span.until; start += wait)
    add({std::max(span.from, start + least_delay_), std::min(span.until, start + wait)});
}

std::vector<HeldSpan> HeldSpans::take(VirtualTime horizon) {
  std::vector<HeldSpan> all = ended_;
  for (const std::optional<VirtualTime>& since : since_) {
    if (since) all.push_back({*since, horizon});
  }
  std::ranges::sort(all, {}, &HeldSpan::from);

  std::vector<HeldSpan> taken;
  for (const HeldSpan& whole : all) {
    const HeldSpan span{std::max(whole.from, horizon_), std::min(whole.until, horizon)};
    if (span.from >= span.until) continue;
    if (taken.empty() || taken.back().until < span.from) taken.push_back(span);
    taken.back().until = std::max(taken.back().until, span.until);
  }
  horizon_ = std::max(horizon_, horizon);
  std::erase_if(ended_, [&](const HeldSpan& span) { return span.until <= horizon_; });
  return taken;
}

}  // namespace tercet::protocol
