#include "protocol/schedule/frontier.h"

#include <algorithm>
#include <utility>

namespace tercet::protocol {

std::optional<VirtualTime> Frontier::note(const Entry& entry) {
  if (entry.is_batch()) {
    undelivered_.push_back({entry.index, entry.anchor});
  } else if (!entry.upgrade.empty()) {
    undelivered_.push_back({entry.index, entry.anchor, entry.index});
  }
  for (const Decision& decision : entry.decisions) {
    const auto batch =
        std::ranges::lower_bound(undelivered_, decision.batch, {}, &Undelivered::batch);
    if (batch == undelivered_.end() || batch->batch != decision.batch) continue;
    batch->decided_in = batch->decided_in.value_or(entry.index);
  }

  const bool had_parked = std::exchange(has_parked_, entry.parks());
  if (has_parked_ && !had_parked) {
    for (Undelivered& each : undelivered_) each.decided_in = each.decided_in.value_or(entry.index);
  } else if (has_parked_ && entry.is_batch()) {
    undelivered_.back().decided_in = entry.index;
  }

  const VirtualTime from = std::exchange(horizon_, entry.anchor + tick_);
  const bool was_frozen = std::exchange(is_frozen_, entry.withholds);
  if (!entry.skips && !entry.withholds) return std::nullopt;
  frozen_.push_back(
      {entry.index, entry.skips ? from : entry.anchor, entry.withholds ? horizon_ : entry.anchor});
  return was_frozen ? std::nullopt : std::optional(frozen_.back().to);
}

std::optional<VirtualTime> Frontier::first_undecided() const {
  const auto first = std::ranges::find(
      undelivered_, false, [](const Undelivered& each) { return each.decided_in.has_value(); });
  return first == undelivered_.end() ? std::nullopt : std::optional(first->anchor);
}

Index Frontier::last_needed_for(VirtualTime due) const {
  const auto later = std::ranges::lower_bound(undelivered_, due, {}, &Undelivered::anchor);
  if (later == undelivered_.begin()) return 0;
  return std::prev(later)->decided_in.value_or(std::prev(later)->batch);
}

void Frontier::on_executed(Index executed, std::optional<VirtualTime> next_activity) {
  if (executed < executed_) return;
  executed_ = executed;
  next_activity_ = next_activity.value_or(kNever);
  while (!undelivered_.empty() &&
         undelivered_.front().decided_in.value_or(executed + 1) <= executed) {
    undelivered_.pop_front();
  }
  // A batch that waits for its decision holds the replicas back from the spans after it.
  const Index played =
      undelivered_.empty() ? executed : std::min(executed, undelivered_.front().batch - 1);
  while (!frozen_.empty() && frozen_.front().entry <= played) frozen_.pop_front();
}

// A guest makes nothing while it is frozen, so no step in such a span can be late.
VirtualTime Frontier::settled() const {
  const VirtualTime next_batch = undelivered_.empty() ? kNever : undelivered_.front().anchor;
  VirtualTime time = std::max(reached_, std::min(next_activity_, next_batch));
  for (const FrozenSpan& span : frozen_) {
    if (time < span.from) return time;
    time = std::max(time, span.to);
  }
  return is_frozen_ && time >= horizon_ ? kNever : time;
}

VirtualTime Frontier::next_run_from(VirtualTime time) const {
  auto span = std::ranges::upper_bound(frozen_, time, {}, &FrozenSpan::to);
  for (; span != frozen_.end() && span->from <= time; ++span) time = span->to;
  return time;
}

}  // namespace tercet::protocol
