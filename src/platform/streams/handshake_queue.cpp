#include "platform/streams/handshake_queue.h"

#include <algorithm>
#include <utility>

namespace tercet::net {
namespace {

// Each change of who is shut out costs about as much as a handshake.
constexpr int kCreditToReopen = 32;

}  // namespace

void HandshakeQueue::note_end(bool has_succeeded, ClientSource source) {
  ++(has_succeeded ? counters_->completed : counters_->failed);
  if (has_succeeded || credit_ == kMostCredit) return;
  if (failures_.size() == kMaxWaiting) failures_.clear();
  if (++failures_[source] == kFailuresOfQuitter && quitters_.size() < kMaxWaiting)
    quitters_.insert(source);
}

// With nobody waiting, no handshake would ever earn the credit to reopen.
void HandshakeQueue::review_quitters() {
  const bool is_shut = waiting_ > 0 && credit_ < (quitters_shut_out_ > 0 ? kCreditToReopen : 0);
  const size_t count = is_shut ? quitters_.size() : 0;
  if (count >= quitters_shut_out_ && count <= quitters_shut_out_ + quitters_shut_out_ / 8) return;
  quitters_shut_out_ = count;
  is_shut ? shut_out_(quitters_) : shut_out_({});
}

void HandshakeQueue::begin(Step step, ClientSource source) {
  if (waiting_ == kMaxWaiting) {
    loop_.defer([oldest = take(*ranks_.rbegin(), /*newest=*/false)] {
      if (!oldest.owner.expired()) oldest.turn_away();
    });
  }
  Line& line = lines_[source];
  ranks_.erase(rank_of(source, line));
  line.steps.push_back(std::move(step));
  line.newest = ++arrivals_;
  line.is_quitters = quitters_.contains(source);
  ranks_.insert(rank_of(source, line));
  ++waiting_;
  ++counters_->waiting;
  credit_ = std::max(credit_ - 1, -kMostCredit);
  run_next();
}

HandshakeQueue::Step HandshakeQueue::take(Rank rank, bool newest) {
  const auto source = std::get<ClientSource>(rank);
  Line& line = lines_.at(source);
  Step step = std::move(newest ? line.steps.back() : line.steps.front());
  newest ? line.steps.pop_back() : line.steps.pop_front();
  --waiting_;
  --counters_->waiting;
  ranks_.erase(rank);
  if (line.steps.empty()) {
    lines_.erase(source);
  } else {
    ranks_.insert(rank_of(source, line));
  }
  return step;
}

void HandshakeQueue::resume(Step step) {
  begun_.push_back(std::move(step));
  run_next();
}

void HandshakeQueue::run_next() {
  while (running_ < kMaxRunning && !(begun_.empty() && waiting_ == 0)) {
    Step step = begun_.empty() ? take(*ranks_.begin(), /*newest=*/true) : std::move(begun_.front());
    const bool is_new = begun_.empty();
    if (!is_new) begun_.pop_front();
    if (step.owner.expired()) continue;
    if (is_new) credit_ = std::min(credit_ + kAdmittedForEachHandshake, kMostCredit);
    if (credit_ == kMostCredit) {
      failures_.clear();
      quitters_.clear();
    }
    ++running_;
    loop_.offload_handshake(
        Priority::kOrdinary, std::move(step.work),
        [self = shared_from_this(), owner = step.owner, done = std::move(step.done)] {
          if (!owner.expired()) done();
          --self->running_;
          self->run_next();
        });
  }
  review_quitters();
}

}  // namespace tercet::net
