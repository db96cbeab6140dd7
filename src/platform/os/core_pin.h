// Keeps a loop's thread on one core, for as long as PinPolicy finds that harmless.
//
// A host sleeps five times in each tick, and the kernel wakes it on another core about two times in
// five, where its caches are empty. See journal/pinning-loops.md.
//
// The process's own cores are those of a thread that does nothing, and is never pinned. So a cpuset
// or `taskset --all-tasks` has its usual effect, also on a running node.
#pragma once

#include <sched.h>

#include <optional>

#include "platform/os/descriptor.h"
#include "platform/os/pin_policy.h"

namespace tercet::net {

// How many cores the process may use, whether or not the caller is pinned. 0 if that is not known.
unsigned count_usable_cores();
// A thread inherits its maker's pin, and a program that of the thread that executes it. So each
// new thread calls this first.
void unpin_this_thread();

// Make it, call it and destroy it on one thread. If the kernel keeps no figures, it never pins.
class CorePin {
 public:
  CorePin();
  CorePin(const CorePin&) = delete;
  ~CorePin();

  // Call it on each turn of the loop. Few calls cost a system call.
  void on_turn(RealTime now) {
    if (++turns_ >= kTurnsPerReview && now >= next_review_at_) review(now);
  }

 private:
  static constexpr unsigned kTurnsPerReview = 32;
  static constexpr Duration kReviewPeriod = 200ms;

  PinPolicy::Usage read_usage(RealTime now) const;
  void review(RealTime now);

  const Descriptor statistics_;
  PinPolicy policy_;
  std::optional<cpu_set_t> pinned_to_;
  unsigned turns_ = 0;
  RealTime next_review_at_;
};

}  // namespace tercet::net
