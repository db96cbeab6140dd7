// Which of one guest's requests a gateway refuses when it is itself out of CPU.
//
// Guests' clients are read in fair shares (platform/net/fair_queue.h), so only a guest that asks
// for more than its share has a queue. When that stands, the guest is refused for as long as it is
// too long. No host has a say in this, and nor has another guest's queue.
#pragma once

#include "common/base/token_bucket.h"
#include "protocol/sequencer/overload.h"

namespace tercet::gateway {

class LoadShedder {
 public:
  // Of connections whose requests have not been read.
  struct Queue {
    Duration wait{};         // Of this guest's.
    size_t connections = 0;  // Of everybody's.
  };

  bool admits(Queue queue, RealTime now);
  // Whether a new one would do the same.
  bool is_at_rest(RealTime now) const { return overload_.is_at_rest(now); }

 private:
  protocol::Overload overload_;
  TokenBucket spared_{200};  // To refuse so few would save next to nothing.
  uint64_t late_ = 0;        // Requests that came while the queue was too long.
};

}  // namespace tercet::gateway
