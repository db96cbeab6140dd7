// Says on which tick the things that a guest made in each step may leave.
//
// A step's outputs leave together, one deadline after it began, provided that it is complete: two
// replicas have run it and sent all that they made in it. If it is not, that is a slip: nothing
// leaves until a later try, at twice the deadline, four times, and so on. The first try that finds
// the step complete ends the slip. If later steps are still behind, the guest then spends a moment
// on the lowest rung that they can meet.
//
// So all that the times of release say of the hosts is on which tick each slip began, how many
// tries it took, on which rung it ended, and whether it was an overrun. Every time here is a whole
// number of ticks.
#pragma once

#include <optional>

#include "protocol/sequencer/slip_budget.h"

namespace tercet::protocol {

class ReleaseGate {
 public:
  struct Watermarks {
    // All that was made before this has come. VirtualTime::max() if nothing more is expected.
    VirtualTime settled = VirtualTime::max();
    // When the oldest thing that waits at the gate was made.
    VirtualTime oldest_held = VirtualTime::max();
  };

  ReleaseGate(const Timing& timing, SlipBudget& budget, SlipKind kind = SlipKind::kLateStep)
      : timing_(timing), budget_(budget), kind_(kind) {}

  // Something has come to wait at the gate. It can be late even though its step was settled, as
  // when a dispute between copies held it up.
  void note_arrival(VirtualTime made, VirtualTime now);
  // A replica has said that the guest's own code puts it so far behind.
  void note_overrun(Duration behind, VirtualTime now);
  // Whatever was made before the time that this returns is to leave now.
  VirtualTime advance(VirtualTime now, const Watermarks& watermarks);
  // The tick on which advance() is next needed, unless the watermarks move.
  std::optional<VirtualTime> next_try(VirtualTime now, const Watermarks& watermarks) const;

  // Begins a slip that lasts until this tick's step is complete. The caller has charged it.
  void wait_for(VirtualTime now) { begin_slip(now, now); }

  // Whether it is slipping, or is resting on a higher rung than its budget puts it on.
  bool is_behind(VirtualTime now) const { return slip_ || rung(now) > budget_.rung(now); }
  // From a step to its release, at present.
  Duration delay(VirtualTime now) const { return delay_on(rung(now)); }
  // When that next falls by itself.
  std::optional<VirtualTime> next_shorter_delay(VirtualTime now) const;

 private:
  struct Slip {
    VirtualTime step;  // The oldest that had not left.
    VirtualTime charged_at;
    VirtualTime next_try;
    Duration wait;  // Until the try after that.
    // The step that was due when it began, unless wait_for() began it. Unlike `step`, which says
    // how far the hosts had got, this may have effects that are seen.
    std::optional<VirtualTime> missed;
  };

  Rung rung(VirtualTime now) const;
  Duration delay_on(Rung rung) const;
  VirtualTime first_step(const Watermarks& watermarks) const;
  VirtualTime due_before(VirtualTime now, Rung rung) const;
  bool is_overdue(VirtualTime step, VirtualTime now) const;
  void begin_slip(VirtualTime step, VirtualTime now);
  VirtualTime try_again(VirtualTime now, const Watermarks& watermarks);

  const Timing timing_;
  SlipBudget& budget_;
  const SlipKind kind_;
  bool has_latecomer_ = false;  // Since the last advance().
  std::optional<Slip> slip_;
  VirtualTime overran_at_ = VirtualTime::min();
  // The rung on which the last slip ended, and until when the guest stays there.
  Rung resting_rung_ = 0;
  VirtualTime resting_until_;
};

}  // namespace tercet::protocol
