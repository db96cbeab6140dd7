// Counts a guest's slips, and turns those beyond its budget into rungs of the ladder.
//
// Each slip takes `slip_refill` to pay off, one after another. A guest may owe `slip_burst` of
// them, and stands one rung up for each one more. So its debt is one instant, the one by
// which all are paid, and the way down is a timetable that nobody can hurry.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "common/model/ladder.h"
#include "protocol/core/tracer.h"
#include "protocol/sequencer/hiccups.h"

namespace tercet::protocol {

class SlipBudget {
 public:
  SlipBudget(const Timing& timing, VirtualTime paid_at, const Tracer* tracer = nullptr)
      : timing_(timing), hiccups_(timing), paid_at_(paid_at), tracer_(tracer) {}

  void charge(VirtualTime now, SlipKind kind = SlipKind::kLateStep, uint8_t cause = 0) {
    now = round_down(now, timing_.tick);
    // Nothing is observed of a guest that is suspended, so it need not climb any further.
    if (!is_suspended(now)) paid_at_ = std::max(paid_at_, now) + timing_.slip_refill;
    ++slips_;
    ++by_kind_[static_cast<size_t>(kind)];
    if (tracer_) tracer_->trace(trace::Slipped{kind, now, cause});
  }
  void trace_end(SlipKind kind, VirtualTime at, uint32_t size = 0) const {
    if (tracer_) tracer_->trace(trace::SlipEnded{kind, at, size});
  }
  void owe_at_least(VirtualTime paid_at) { paid_at_ = std::max(paid_at_, paid_at); }

  // Since this object was made.
  uint64_t slips() const { return slips_; }
  const std::array<uint64_t, kSlipKinds>& slips_by_kind() const { return by_kind_; }
  VirtualTime paid_at() const { return paid_at_; }

  Hiccups& hiccups() { return hiccups_; }

  // The rung that its debt alone puts it on.
  Rung overdraft(VirtualTime now) const { return rung_for(timing_, paid_at_ - now); }
  Rung rung(VirtualTime now) const { return std::max(overdraft(now), hiccups_.rung(now)); }
  bool is_suspended(VirtualTime now) const { return rung(now) == top_rung(timing_); }
  // When the guest next owes one slip fewer, if that may bring it down a rung.
  std::optional<VirtualTime> next_descent(VirtualTime now) const {
    if (overdraft(now) <= hiccups_.rung(now)) return hiccups_.next_descent(now);
    return paid_at_ - (owed(now) - 1) * timing_.slip_refill;
  }

 private:
  int64_t owed(VirtualTime now) const { return slips_owed(timing_, paid_at_ - now); }

  Timing timing_;
  Hiccups hiccups_;
  VirtualTime paid_at_;
  const Tracer* tracer_;
  uint64_t slips_ = 0;
  std::array<uint64_t, kSlipKinds> by_kind_{};
};

}  // namespace tercet::protocol
