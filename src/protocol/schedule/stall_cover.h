// The wait that covers a guest while its gateway's own machine keeps stalling.
//
// The problem: with a third of the CPU gone in stalls of up to 300 ms, a guest would meet each rung
// in turn, and pay about 60 bits before it had found one that it seldom misses. That debt would
// delay it for half an hour, however short the trouble. But the gateway feels such stalls itself.
// So once a guest has begun to pay, it goes straight to a rung as long as those stalls, and it
// leaves that rung when they have ceased.
//
// Invariant: the cover follows from the gateway's own stalls, which any client can time, and from
// the guest's debt. The hosts are not looked at, so nothing is charged.
#pragma once

#include <algorithm>

#include "protocol/schedule/leak_meter.h"

namespace tercet::protocol {

class StallCover {
 public:
  explicit StallCover(const Timing& timing) : timing_(timing) {}

  // A stall has ended in the tick before `from`. Without another, the spell is over at `until`.
  void on_spell(Duration longest_stall, VirtualTime from, VirtualTime until) {
    // Longer stalls are left to the meter: so long a wait would soon use up clients' connections.
    for_spell_ = rung_of_at_least(timing_, std::min(longest_stall, stride(timing_)));
    from_ = from;
    until_ = until;
  }

  // The first tick on which look() would change something, unless the guest is charged again.
  VirtualTime next_look(const LeakMeter& meter, VirtualTime now) const {
    if (wanted(meter, now) != rung_) return std::max(now, from_);
    return rung_ > 0 ? until_ : kNever;
  }
  void look(const LeakMeter& meter, VirtualTime now) { rung_ = wanted(meter, now); }
  // Zero unless the guest is covered.
  Rung rung() const { return rung_; }

 private:
  Rung wanted(const LeakMeter& meter, VirtualTime now) const {
    if (now >= until_) return 0;
    const bool is_covered = rung_ > 0 || meter.owes_half_of_what_is_free(now);
    return is_covered ? std::max(rung_, for_spell_) : 0;
  }

  const Timing timing_;
  Rung for_spell_ = 0;
  VirtualTime from_;
  VirtualTime until_ = VirtualTime::min();
  Rung rung_ = 0;
};

}  // namespace tercet::protocol
