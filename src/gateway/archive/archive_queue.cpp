#include "gateway/archive/archive_queue.h"

#include <algorithm>

namespace tercet::gateway {

void ArchiveQueue::push(Waiting waiting) {
  if (!waiting_.empty()) {
    waiting.due = std::max(waiting.due, waiting_.back().due);
    waiting.needs = std::max(waiting.needs, waiting_.back().needs);
  }
  feed_->hurry(waiting.needs);
  waiting_.push_back(std::move(waiting));
}

void ArchiveQueue::add(VirtualTime due, Output output) {
  const Index needs = feed_->entry_that_makes(output.at);
  push({due, needs, std::move(output)});
}

VirtualTime ArchiveQueue::filter_acknowledgements(VirtualTime due, VirtualTime anchor) {
  if (!feed_ || !feed_->holds_acknowledgements()) return anchor;
  if (const Index last = pending_.last_to_acknowledge_before(anchor);
      last > acknowledgements_queued_) {
    acknowledgements_queued_ = last;
    // The feed names a later entry if it has trimmed that one, which is safe only to wait for.
    push({due, feed_->last_entry_before(anchor), anchor});
  }
  return std::min(anchor, acknowledges_before_);
}

protocol::ReleaseGate::Watermarks ArchiveQueue::watermarks() const {
  if (waiting_.empty()) return {};
  const auto unarchived =
      std::ranges::upper_bound(waiting_, feed_->replayable(), {}, &Waiting::needs);
  return {unarchived == waiting_.end() ? kNever : unarchived->due, waiting_.front().due};
}

std::vector<Output> ArchiveQueue::take_before(VirtualTime due) {
  std::vector<Output> outputs;
  for (; !waiting_.empty() && waiting_.front().due < due; waiting_.pop_front()) {
    Waiting& first = waiting_.front();
    TERCET_CHECK(first.needs <= feed_->replayable());
    if (auto* output = std::get_if<Output>(&first.what)) {
      outputs.push_back(std::move(*output));
    } else {
      acknowledges_before_ = std::get<VirtualTime>(first.what);
    }
  }
  return outputs;
}

}  // namespace tercet::gateway
