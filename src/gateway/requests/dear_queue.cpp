#include "gateway/requests/dear_queue.h"

namespace tercet::gateway {
namespace {

// If each queued request took as long as the present one has so far.
constexpr Duration kMostQueuedWork = 4s;
constexpr size_t kAlwaysQueued = 128;
// A longer queue is undercounted, but is still over any limit.
constexpr size_t kBatchesKept = kMostQueuedWork / LongWork::kFirstNotice + 1;

}  // namespace

void DearQueue::on_sealed(Index batch, VirtualTime anchor, size_t requests) {
  if (requests == 0) return;
  while (!batches_.empty() &&
         (batches_.size() >= kBatchesKept || batches_.front().index < batch_of(last_taken_))) {
    batches_.pop_front();
  }
  batches_.push_back({batch, anchor, requests});
}

// What was sealed after `at` is only on its way. A busy guest always has much of that, and one
// garbage collection must not stop it.
void DearQueue::on_long_work(VirtualTime at, const LongWork& work, RealTime now) {
  on_reply(work.last_input);
  const size_t most = std::max<size_t>(
      kAlwaysQueued, kMostQueuedWork / std::max(work.so_far, LongWork::kFirstNotice));
  if (count_untaken(at) < most / 2 || (now < limits_until_ && most > most_)) return;
  most_ = most;
  // The next dear request has come as far by then.
  limits_until_ = now + 2 * work.until_next_notice() + LongWork::kFirstNotice;
}

std::optional<size_t> DearQueue::room(RealTime tick) const {
  if (tick >= limits_until_) return std::nullopt;
  return most_ - std::min(most_, count_untaken(kNever));
}

size_t DearQueue::count_untaken(VirtualTime delivered_by) const {
  size_t count = 0;
  for (const Batch& batch : batches_) {
    if (batch.index < batch_of(last_taken_) || batch.anchor > delivered_by) continue;
    const size_t taken = batch.index == batch_of(last_taken_) ? place_of(last_taken_) + 1 : 0;
    count += batch.requests - std::min(batch.requests, taken);
  }
  return count;
}

}  // namespace tercet::gateway
