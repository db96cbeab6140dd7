// Keeps a pause of the cluster from counting against the timers of a guest that has a call open.
//
// The problem: after a pause of 2 s, a guest runs through the missed time before any output can
// leave. It makes a call at 10 ms, its own timer gives that up at 510, it answers "cancelled", and
// only then does the gateway send the charge.
//
// So within a HeldSpan, while a call is open, the guest's monotonic clock stands. It never catches
// up. The guest runs on, and virtual time, deliveries and its calendar do not change.
//
// Invariant: a span that comes in pieces has just the effect of the whole, since where entries cut
// it depends on the hosts. So the clock is not started at a piece's end, but only by the first step
// after that, by when any adjoining piece has come. It then starts as of the end.
#pragma once

#include <algorithm>

#include "common/model/held_span.h"
#include "guest/process/process.h"

namespace tercet::replica {

// Each method that returns a bool says whether it has stopped or started the clock.
class HeldClock {
 public:
  VirtualTime held_until() const { return held_until_; }
  VirtualTime paused_until() const { return pause_ended_.value.value_or(held_until_); }
  // Whether a step at `time` needs the calls below.
  bool concerns(const guest::Process& process, VirtualTime time) const {
    return time < held_until_ || process.is_uptime_stopped();
  }

  bool hold(guest::Process& process, const HeldSpan& span, bool has_open_call) {
    const bool has_started = span.from > held_until_ && start_if_over(process, span.from);
    pause_ended_ = {span.is_standing_wait.value ? std::optional(paused_until()) : std::nullopt};
    held_until_ = std::max(held_until_, span.until);
    return follow(process, span.from, has_open_call) || has_started;
  }

  // Before the step at `time`.
  bool start_if_over(guest::Process& process, VirtualTime time) const {
    if (time < held_until_ || !process.is_uptime_stopped()) return false;
    process.resume_uptime(held_until_);
    return true;
  }

  // After the step at `time`, which was in the span.
  bool follow(guest::Process& process, VirtualTime time, bool has_open_call) const {
    if (has_open_call == process.is_uptime_stopped()) return false;
    if (has_open_call && process.now() >= held_until_) return false;
    has_open_call ? process.stop_uptime(time) : process.resume_uptime(time);
    return true;
  }

  // When a wait will time out whose clock stands, unless the span grows.
  VirtualTime deadline_of(const guest::Process& process) const {
    return std::max(held_until_, process.deadline_if_resumed(held_until_));
  }

  TERCET_FIELDS(held_until_, pause_ended_)

 private:
  VirtualTime held_until_;
  Since<Format::kFifth, std::optional<VirtualTime>> pause_ended_;  // If the last span was none.
};

}  // namespace tercet::replica
