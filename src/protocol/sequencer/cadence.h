// Says on which tick a guest's waiting inputs are sealed: this one or the next, never later.
//
// It follows the guest's own arrivals, and not which offers have really come. So no host can move
// the tick on which an input is sealed.
#pragma once

#include "common/model/spec.h"

namespace tercet::protocol {

class Cadence {
 public:
  enum class Choice {
    kSeal,
    kWait,         // A batch costs the same frames and syncs however little it holds.
    kRenewOffers,  // Each batch renews the seats' offers, so after a lull there are none.
  };

  struct Waiting {
    size_t inputs = 0;
    RealTime since = RealTime::max();
  };

  explicit Cadence(const Timing& timing) : timing_(timing) {}

  // For each tick on which inputs are due.
  Choice on_tick(RealTime tick, const Waiting& waiting);

 private:
  Choice choose(RealTime tick, const Waiting& waiting) const;

  Timing timing_;
  RealTime renewed_until_ = RealTime::min();
  Choice last_ = Choice::kSeal;
};

}  // namespace tercet::protocol
