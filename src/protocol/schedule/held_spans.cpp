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

void HeldSpans::add_to(std::vector<HeldSpan>& spans, HeldSpan span) const {
  if (span.from >= span.until) return;
  spans.insert(std::ranges::upper_bound(spans, span.from, {}, &HeldSpan::from), span);
  if (spans.size() <= kMaxEnded) return;
  // How many pieces wait for an entry depends on the hosts, so they must not cost a gap.
  spans = joined(std::move(spans), kNever);
  if (spans.size() <= kMaxEnded) return;
  spans[1] = {spans[0].from, std::max(spans[0].until, spans[1].until)};
  spans.erase(spans.begin());
}

void HeldSpans::add_standing_wait(HeldSpan span, Duration wait) {
  if (wait <= least_delay_) return;
  for (VirtualTime start = round_down(span.from, wait); start < span.until; start += wait)
    add_to(standing_,
           {std::max(span.from, start + least_delay_), std::min(span.until, start + wait)});
}

// What is left of them between the last horizon and this one, in order and with gaps between.
std::vector<HeldSpan> HeldSpans::joined(std::vector<HeldSpan> spans, VirtualTime horizon) const {
  std::ranges::sort(spans, {}, &HeldSpan::from);
  std::vector<HeldSpan> taken;
  for (const HeldSpan& whole : spans) {
    const HeldSpan span{std::max(whole.from, horizon_), std::min(whole.until, horizon)};
    if (span.from >= span.until) continue;
    if (taken.empty() || taken.back().until < span.from) taken.push_back(span);
    taken.back().until = std::max(taken.back().until, span.until);
  }
  return taken;
}

std::vector<HeldSpan> HeldSpans::take(VirtualTime horizon) {
  std::vector<HeldSpan> pauses = ended_;
  for (const std::optional<VirtualTime>& since : since_) {
    if (since) pauses.push_back({*since, horizon});
  }
  pauses = joined(std::move(pauses), horizon);

  std::vector<HeldSpan> taken = pauses;
  for (const HeldSpan& wait : joined(standing_, horizon)) {
    VirtualTime from = wait.from;
    for (const HeldSpan& pause : pauses) {
      if (pause.from >= wait.until) break;
      if (from < pause.from) taken.push_back({from, pause.from, {true}});
      from = std::max(from, pause.until);
    }
    if (from < wait.until) taken.push_back({from, wait.until, {true}});
  }
  std::ranges::sort(taken, {}, &HeldSpan::from);
  horizon_ = std::max(horizon_, horizon);
  for (std::vector<HeldSpan>* spans : {&ended_, &standing_})
    std::erase_if(*spans, [&](const HeldSpan& span) { return span.until <= horizon_; });
  return taken;
}

}  // namespace tercet::protocol
