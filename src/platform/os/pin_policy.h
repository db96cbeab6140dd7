// Decides when a loop's thread is pinned to its core. It makes no system call: see core_pin.h.
//
// A pinned thread keeps its caches, but must wait if something else has the core, even while other
// cores are idle. Nothing tells a node who else uses the machine. So the thread is pinned where the
// kernel has put it, and stays pinned only while it waits for a core about as little as it did when
// it was free. For example, one that waited 1% of the time when free is let go at 6.5%.
#pragma once

#include "common/base/time.h"

namespace tercet::net {

class PinPolicy {
 public:
  // Totals since the thread began.
  struct Usage {
    RealTime at;
    Duration ran{};
    Duration waited{};  // For a core.
  };

  explicit PinPolicy(const Usage& first) : last_(first) {}

  // Whether the thread is to be pinned until the next review.
  bool review(const Usage& usage);

 private:
  Usage last_;
  bool is_pinned_ = false;
  RealTime pinned_at_;
  double wait_when_free_ = 0;  // As a share of the time.
  Duration backoff_{};
  RealTime next_try_at_;
};

}  // namespace tercet::net
