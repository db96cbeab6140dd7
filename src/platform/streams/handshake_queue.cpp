#include "platform/streams/handshake_queue.h"

namespace tercet::net {

void HandshakeQueue::begin(Step step) {
  if (waiting_.size() == kMaxWaiting) {
    loop_.defer([oldest = std::move(waiting_.front())] {
      if (!oldest.owner.expired()) oldest.turn_away();
    });
    waiting_.pop_front();
  }
  waiting_.push_back(std::move(step));
  run_next();
}

void HandshakeQueue::resume(Step step) {
  begun_.push_back(std::move(step));
  run_next();
}

void HandshakeQueue::run_next() {
  while (running_ < kMaxRunning && !(begun_.empty() && waiting_.empty())) {
    Step step = std::move(begun_.empty() ? waiting_.back() : begun_.front());
    begun_.empty() ? waiting_.pop_back() : begun_.pop_front();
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
