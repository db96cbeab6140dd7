// Refuses the part of a guest's requests that its hosts cannot run. Without that, an overloaded
// guest would spend its budget of slips in a minute, and be suspended.
//
// An outage is one slip that climbs many rungs. In overload the hosts fall steadily behind, so slip
// follows slip, each ending one rung above the last. Noisy machines do that too, but they catch up
// between two slips, and overloaded ones never do. How fast the slips climb says what share of the
// work gets done. If it takes 400 ms to fall 100 ms further behind, that share is three quarters.
//
// Whether there is a cut follows the hosts' pace, so each is charged as a slip. How deep it is, and
// how the limit then grows, follow from the guest's own arrivals and slips.
#pragma once

#include <optional>

#include "protocol/schedule/release_gate.h"

namespace tercet::protocol {

class Throttle {
 public:
  explicit Throttle(const Timing& timing) : timing_(timing) {}

  // A late step has ended in this hold. True if that has cut the admitted rate.
  bool on_slip(const ReleaseGate::Hold& hold);
  // The hosts have completed a step by its deadline on rung 0.
  void on_caught_up() { climbs_ = 0; }
  // Asked once for each request, with the tick in which it came.
  bool admits(VirtualTime now, const SlipBudget& budget);

 private:
  void pass_time(VirtualTime now, const SlipBudget& budget);

  const Timing timing_;
  ReleaseGate::Hold last_;
  unsigned climbs_ = 0;  // Slips in a row that each ended one rung higher.
  VirtualTime cut_at_;

  // In requests a second.
  double offered_ = 0;
  std::optional<double> limit_;
  double tokens_ = 0;
  VirtualTime counted_until_;
};

}  // namespace tercet::protocol
