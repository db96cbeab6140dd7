// Counts the slips that a guest would have had at other deadlines, and without any one of its
// hosts.
//
// A sequencer hears from each seat when it has completed a step. The second of the three is when
// the step could have left, and the later of the other two is when it could have if one had been
// silent. So this measures what a neighbour could gain by slowing a host, and no host need be
// slowed.
//
// It works on steps and not on requests, and nothing that it counts has any effect on the guest.
#pragma once

#include <deque>

#include "common/model/trial_deadlines.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class DeadlineMeter {
 public:
  // A replica has completed the step that began at `began` once it has executed `entry`.
  void add_step(Index entry, VirtualTime began) { open_.push_back({entry, began}); }
  void on_executed(Slot slot, Index executed, VirtualTime now);
  // Counts the steps that all of `seats` have completed, or that have waited too long for one.
  void count(Slots seats, VirtualTime now);
  // The slot is another host's from now on.
  void forget(Slot slot) { without_[slot] = {}; }

  uint64_t steps() const { return steps_; }
  const SlipsByDeadline& as_it_was() const { return as_it_was_.slips; }
  const SlipsByDeadline& without(Slot slot) const { return without_[slot].slips; }

 private:
  struct Step {
    Index entry = 0;
    VirtualTime began;
    Slots completed;
    PerSlot<Duration> took{};
  };
  struct Trial {
    void add(VirtualTime began, Duration took);

    SlipsByDeadline slips{};
    std::array<VirtualTime, kTrialDeadlines.size()> slipping_until{};
  };

  void count(const Step& step, Slots seats, VirtualTime now);

  std::deque<Step> open_;
  uint64_t steps_ = 0;
  Trial as_it_was_;
  PerSlot<Trial> without_;
};

}  // namespace tercet::protocol
