// At which instant of the guest's clock each step is judged: its start, plus the deadline.
//
// Two things make a step later, and no host has a say in either. A large entry needs more time: see
// time_for_inputs(). And the deadline is the hosts' time, so a gateway that has used up much of it
// before it sent a step's entry gives that back. Otherwise its own lack of CPU would be charged to
// its guests as slips. The third thing is the wait for the Bystanders.
#pragma once

#include <algorithm>
#include <map>

#include "common/spec/ladder.h"

namespace tercet::protocol {

class Timetable {
 public:
  explicit Timetable(const Timing& timing) : tick_(timing.tick), deadline_(timing.deadline) {}

  Duration deadline() const { return deadline_; }
  void set_deadline(Duration deadline) { deadline_ = deadline; }

  void on_sealed(VirtualTime step, size_t input_bytes) {
    postpone(step, time_for_inputs(input_bytes));
  }
  // The entry of this step has left for the hosts, so long after its tick.
  void on_sent(VirtualTime step, Duration after_tick) {
    postpone(step, after_tick - deadline_ / 3);
  }

  // Unlike those two, this may come after later steps have been postponed.
  void postpone_until(VirtualTime step, VirtualTime instant) {
    if (instant <= instant_of(step)) return;
    forget_before(step);
    for (auto at = postponed_.try_emplace(step, instant).first; at != postponed_.end(); ++at)
      at->second = std::max(at->second, instant);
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
  // No earlier step may be postponed after this one.
  void postpone(VirtualTime step, Duration by) {
    if (by <= 0ns) return;
    forget_before(step);
    const VirtualTime after_the_others = instant_of(step);
    const auto own = postponed_.try_emplace(step, step + deadline_).first;
    own->second = std::max(own->second + by, after_the_others);
  }

  void forget_before(VirtualTime step) {
    while (!postponed_.empty() && postponed_.begin()->second < step - deadline_) {
      postponed_.erase(postponed_.begin());
    }
  }

  const Duration tick_;
  Duration deadline_;
  std::map<VirtualTime, VirtualTime> postponed_;  // Steps, and until when.
};

}  // namespace tercet::protocol
