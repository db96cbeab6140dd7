// Counts a guest's slips, of every kind and whoever caused them, and keeps its debt of those.
//
// Each slip takes one refill to pay off, one after another. So the whole debt is one instant, the
// one by which all are paid. A guest that owes more than its burst keeps its rung, which spaces out
// the slips that several hosts can cause together. The LeakMeter bounds a single host.
//
// Slips that come of a gateway's failure or of an operator's command are *excused*, and not owed.
#pragma once

#include <array>

#include "common/spec/slips.h"
#include "protocol/core/tracer.h"

namespace tercet::protocol {

class SlipBudget {
 public:
  // `paid_at` is the debt that the guest was born with.
  SlipBudget(const Timing& timing, VirtualTime paid_at, const Tracer* tracer = nullptr)
      : timing_(timing), paid_at_(paid_at), tracer_(tracer) {}

  // A slip begins on this tick. `cause` is only for the trace.
  void charge(SlipKind kind, VirtualTime now, uint8_t cause = 0);
  // The same, but one that no host or tenant can have brought about is only counted, and not owed.
  void count(SlipKind kind, VirtualTime now, bool is_excused, uint8_t cause = 0);
  // The size of the last slip of that kind has become known. A kind of one size needs no such call.
  void note_size(SlipKind kind, VirtualTime at, uint32_t size) const;
  // A slip of that kind, whose size said only "long", ends at `at`. That tells a second tick.
  void charge_long_end(SlipKind kind, VirtualTime now, VirtualTime at);

  // From the log of an earlier gateway.
  void owe_at_least(VirtualTime paid_at) { paid_at_ = std::max(paid_at_, paid_at); }

  VirtualTime paid_at() const { return paid_at_; }
  int64_t owed(VirtualTime now) const { return slips_owed(timing_, paid_at_ - now); }
  // From when on it owes no more than its burst.
  VirtualTime within_burst_at() const {
    return paid_at_ - timing_.slip_burst * timing_.slip_refill;
  }

  // Since this object was made.
  uint64_t slips() const { return slips_; }
  uint64_t charged() const { return charged_; }
  uint64_t slips_of(SlipKind kind) const { return by_kind_[static_cast<size_t>(kind)]; }

 private:
  const Timing timing_;
  VirtualTime paid_at_;
  const Tracer* tracer_;
  uint64_t slips_ = 0;
  uint64_t charged_ = 0;
  std::array<uint64_t, kSlipKinds> by_kind_{};
};

}  // namespace tercet::protocol
