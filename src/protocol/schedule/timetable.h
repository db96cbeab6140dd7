// At which instant of the guest's clock each step is judged: its start, plus the deadline.
//
// The deadline is the hosts' time. A gateway that has used up much of it before it sent a step's
// entry gives that back, or its own lack of CPU would be charged to its guests as slips. No host
// has a say in how much.
#pragma once

#include <algorithm>
#include <map>

#include "common/model/spec.h"

namespace tercet::protocol {

class Timetable {
 public:
  explicit Timetable(const Timing& timing) : tick_(timing.tick), deadline_(timing.deadline) {}

  Duration deadline() const { return deadline_; }
  void set_deadline(Duration deadline) { deadline_ = deadline; }

  // The entry of this step has left for the hosts, so long after its tick.
  void on_sent(VirtualTime step, Duration after_tick) {
    const Duration excess = after_tick - deadline_ / 3;
    if (excess <= 0ns) return;
    while (!postponed_.empty() && postponed_.begin()->second < step - deadline_) {
      postponed_.erase(postponed_.begin());
    }
    postponed_.emplace(step, step + deadline_ + excess);
  }

  // A step is judged no sooner than those before it.
  VirtualTime instant_of(VirtualTime step) const {
    const auto later = postponed_.upper_bound(step);
    if (later == postponed_.begin()) return step + deadline_;
    return std::max(step + deadline_, std::prev(later)->second);
  }

  // The latest step that is due to be judged.
  VirtualTime step_at(VirtualTime now) const {
    const VirtualTime usual = round_down(now - deadline_, tick_);
    for (const auto& [step, instant] : postponed_) {
      if (now < instant) return std::min(usual, step - tick_);
    }
    return usual;
  }

 private:
  const Duration tick_;
  Duration deadline_;
  std::map<VirtualTime, VirtualTime> postponed_;  // Steps, and until when.
};

}  // namespace tercet::protocol
