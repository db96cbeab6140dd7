// Counts a guest's slips, and says what they cost it. It keeps three debts.
//
// - All slips. Those beyond the budget are rungs of the ladder. The bound rests on this one alone.
// - Hiccups: steps that were late by a little. They would spend the whole budget, and the next
//   failover would find nothing in reserve. So a guest that keeps having them takes one of the
//   first rungs early, where they stop, and loses none of its speed or rate for it.
// - Overruns: steps that were late because the guest's code takes more real time than its clock
//   charges. Such a guest can reach any deadline, and there one host decides whether it slips. So
//   it loses speed until its hosts keep up with its clock.
//
// The last two follow from the list of slips, so they reveal nothing more than it does.
#pragma once

#include <array>
#include <optional>

#include "common/model/ladder.h"
#include "protocol/core/tracer.h"

namespace tercet::protocol {

class SlipBudget {
 public:
  SlipBudget(const Timing& timing, VirtualTime paid_at, const Tracer* tracer = nullptr);

  void charge(VirtualTime now, SlipKind kind = SlipKind::kLateStep, uint8_t cause = 0);
  void trace_end(SlipKind kind, VirtualTime at, uint32_t size = 0, bool overran = false) const {
    if (tracer_) tracer_->trace(trace::SlipEnded{kind, at, size, overran});
  }
  // A slip that was charged has ended, `waited` after its step began.
  void note_late_step(Duration waited, bool overran, VirtualTime now);
  // For a guest that has left its hosts so far behind that it is not given the benefit of doubt.
  void halve_speed(VirtualTime now) { overruns_.overdraw(now); }

  // What the log carries. The count of slips is the caller's.
  void owe_at_least(const LadderState& logged);
  LadderState state(VirtualTime now, uint64_t slips) const;

  // Since this object was made.
  uint64_t slips() const { return slips_; }
  const std::array<uint64_t, kSlipKinds>& slips_by_kind() const { return by_kind_; }
  VirtualTime paid_at() const { return all_.paid_at(); }

  // The rung that its debt of slips alone puts it on.
  Rung overdraft(VirtualTime now) const { return all_.level(now); }
  Rung rung(VirtualTime now) const { return std::max(all_.level(now), hiccups_.level(now)); }
  bool is_suspended(VirtualTime now) const { return all_.is_at_top(now); }
  // When the guest next owes one slip fewer, if that may bring it down a rung.
  std::optional<VirtualTime> next_descent(VirtualTime now) const {
    return (all_.level(now) > hiccups_.level(now) ? all_ : hiccups_).next_descent(now);
  }
  unsigned rate_halvings(VirtualTime now) const { return slowdown_on(overdraft(now)); }
  unsigned speed_halvings(VirtualTime now) const;

 private:
  Duration tick_;
  Duration longest_hiccup_;
  Debt all_;
  Debt hiccups_;
  Debt overruns_;
  const Tracer* tracer_;
  uint64_t slips_ = 0;
  std::array<uint64_t, kSlipKinds> by_kind_{};
};

}  // namespace tercet::protocol
