#include "platform/streams/handshake_queue.h"

namespace tercet::net {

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
  ranks_.insert(rank_of(source, line));
  ++waiting_;
  run_next();
}

HandshakeQueue::Step HandshakeQueue::take(Rank rank, bool newest) {
  const auto source = std::get<ClientSource>(rank);
  Line& line = lines_.at(source);
  Step step = std::move(newest ? line.steps.back() : line.steps.front());
  newest ? line.steps.pop_back() : line.steps.pop_front();
  --waiting_;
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
    if (!begun_.empty()) begun_.pop_front();
    if (step.owner.expired()) continue;
    ++running_;
    loop_.offload_handshake(
        Priority::kOrdinary, std::move(step.work),
        [self = shared_from_this(), owner = step.owner, done = std::move(step.done)] {
          if (!owner.expired()) done();
          --self->running_;
          self->run_next();
        });
  }
}

}  // namespace tercet::net
