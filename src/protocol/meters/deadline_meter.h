// Measures how close to its deadline each of a guest's seats comes. That costs no slips.
//
// A sequencer hears from each seat when it has sent all that is due at a step's deadline. Three
// things follow from those times:
//
//   - The second of them is when the step could have left. `tercet status` compares that with
//     the deadline.
//   - A seat that is often late while its peers are not leaves each slip to one neighbour on one of
//     those. It should be replaced. If they are all late in turn, no other host would do better.
//   - The slips that the guest would have had at other deadlines, and with any one host silent, are
//     what `tercet deadline` shows.
#pragma once

#include <deque>
#include <vector>

#include "common/spec/ladder.h"
#include "common/spec/trial_deadlines.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class DeadlineMeter {
 public:
  explicit DeadlineMeter(const Timing& timing) : timing_(timing) {}

  // A replica has completed the step that began at `began` once it has executed `entry`, or has
  // come past the step's head.
  void add_step(Index entry, VirtualTime began, size_t input_bytes = 0);
  void on_progress(Slot slot, Index executed, VirtualTime reached, VirtualTime now);
  // Counts the steps that all of `seats` have completed, or that have waited too long for one.
  void count(Slots seats, Duration deadline, VirtualTime now);
  void set_deadline(Duration deadline) { timing_.deadline = deadline; }
  void forget_second_copies() { recent_.clear(); }
  // The slot is another host's from now on.
  void forget(Slot slot) { seats_[slot] = {}; }

  // See GuestReport::deadline_needed.
  Duration deadline_needed(VirtualTime now) const;
  // The lowest rung that 19 in 20 second copies have met, of those counted since the last call.
  Rung take_rung_needed();
  // Whether, in the last minute, it missed over a tenth of the deadlines that two others met, and
  // three times as many as any other seat. Stalls that have since ceased do not count.
  bool is_late(Slot slot, VirtualTime now) const;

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
    VirtualTime trailed_at;   // When it last missed a deadline, on whichever rung its guest was.
  };
  struct SecondCopy {
    VirtualTime counted_at;
    Duration took;
  };

  void count(const Step& step, Slots seats, Duration deadline, VirtualTime now);
  void end_minute(VirtualTime now);

  Timing timing_;
  std::deque<Step> open_;
  VirtualTime inputs_in_by_;  // See time_for_inputs().
  uint64_t steps_ = 0;
  Trial as_it_was_;
  PerSlot<Seat> seats_;

  std::deque<SecondCopy> recent_;
  std::vector<uint64_t> by_rung_ = std::vector<uint64_t>(top_rung(timing_) + 1);
  uint32_t steps_in_minute_ = 0;
  VirtualTime minute_began_;
};

}  // namespace tercet::protocol
