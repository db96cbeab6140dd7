// Measures how close to its deadline each of a guest's seats comes. That costs no slips.
//
// A sequencer hears from each seat when it has sent all that is due at a step's deadline. Three
// things follow from those times:
//
//   - The second of the three is when the step could have left. The cluster's deadline is chosen
//     from that.
//   - A seat that is often late while the other two are not leaves each slip to one neighbour on
//     one of those. It should be replaced. So should one that the guest's own load keeps late,
//     however seldom: see StragglerWatch.
//   - The slips that the guest would have had at other deadlines, and with any one host silent, are
//     what `tercet deadline` shows.
#pragma once

#include <deque>

#include "common/spec/trial_deadlines.h"
#include "protocol/core/quorum.h"
#include "protocol/meters/straggler_watch.h"

namespace tercet::protocol {

class DeadlineMeter {
 public:
  struct Straggle {
    Load load;  // What kept the seat late.
    Blame blame;

    bool operator==(const Straggle&) const = default;
  };

  explicit DeadlineMeter(const Timing& timing) : timing_(timing) {}

  // A replica has completed the step that began at `began` once it has executed `entry`, or has
  // come past the step's head.
  void add_step(Index entry, VirtualTime began, size_t input_bytes = 0);
  // See Progress::strained. Call this before on_progress().
  void on_strain(Slot slot, VirtualTime now) { seats_[slot].strained_at = now; }
  void on_progress(Slot slot, Index executed, VirtualTime reached, VirtualTime now);
  void on_overrun(Slot slot, VirtualTime now) { seats_[slot].overran_at = now; }
  // The guest is slowed, so the fault was its own, and other hosts would do no better.
  void forgive_overruns() {
    for (Seat& seat : seats_) seat.overran_at.reset();
  }
  // Counts the steps that all of `seats` have completed, or that have waited too long for one.
  void count(Slots seats, Duration deadline, VirtualTime now);
  // A step has slipped, and no seat has reported since. Empty if no straggler is to blame.
  std::optional<Straggle> on_late_step(Slots seats, VirtualTime now);
  void forget_second_copies() { recent_.clear(); }
  // The slot is another host's from now on.
  void forget(Slot slot) {
    seats_[slot] = {};
    stragglers_.forget(slot);
  }

  // See GuestReport::deadline_needed.
  Duration deadline_needed(VirtualTime now) const;
  // Whether it was late on over a tenth of the last minute's steps, or has just overrun.
  bool is_late(Slot slot, VirtualTime now) const;

  bool is_straggler(Slot slot, VirtualTime now) const {
    return stragglers_.is_straggler(slot, now);
  }

  uint64_t steps() const { return steps_; }
  const SlipsByDeadline& as_it_was() const { return as_it_was_.slips; }
  const SlipsByDeadline& without(Slot slot) const { return seats_[slot].without.slips; }

 private:
  struct Step {
    // How much of its deadline has gone.
    Duration age_at(VirtualTime now) const { return now - began - postponed; }

    Index entry = 0;
    VirtualTime began;
    Duration postponed{};  // For its own large entry, or an earlier one.
    Load load = Load::kLight;
    Slots completed;
    PerSlot<Duration> took{};
  };
  struct Trial {
    void add(VirtualTime began, Duration took);

    SlipsByDeadline slips{};
    std::array<VirtualTime, kTrialDeadlines.size()> slipping_until{};
  };
  struct Seat {
    Trial without;
    uint32_t late_steps = 0;  // In the present minute.
    bool was_late = false;    // In the last one.
    Duration last_took{};     // For the last step that was counted,
    VirtualTime busy_until;   // which it completed then.
    std::optional<VirtualTime> overran_at;
    std::optional<VirtualTime> strained_at;
  };
  struct SecondCopy {
    VirtualTime counted_at;
    Duration took;
  };

  void count(const Step& step, Slots seats, Duration deadline, VirtualTime now);
  void end_minute(VirtualTime now);

  const Timing timing_;
  std::deque<Step> open_;
  VirtualTime inputs_in_by_;  // See time_for_inputs().
  uint64_t steps_ = 0;
  Trial as_it_was_;
  PerSlot<Seat> seats_;
  StragglerWatch stragglers_;

  std::deque<SecondCopy> recent_;
  uint32_t steps_in_minute_ = 0;
  VirtualTime minute_began_;
};

}  // namespace tercet::protocol
