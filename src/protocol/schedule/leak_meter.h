// Charges for the bits that one host can tell a guest, by being late or on time, and lengthens the
// guest's deadline while it owes many. It never asks why a seat was late.
//
// At each try a ReleaseGate asks how many replicas have completed a step. With three, no one host
// could have made it late. With none, no one host could have saved it. With two it leaves, though
// either could have stopped it, and with one it waits. So all that one host can choose is which of
// the *close* answers, those under three, are exactly one.
//
// Such an answer is charged what its position can tell. The first close answer since the last
// charge costs 3.5 bits, and the hundredth 12.5. Every other LeakQuestion is treated alike, with
// positions of its own. leak_costs.h has the prices, and counts the bound from them.
//
// Invariants:
//
//   1. An answer of one is charged before anything of it is seen.
//   2. The added wait follows from the charges alone, and from whether it has been waived.
//   3. The meter never slows a guest's clock, and refuses nothing.
#pragma once

#include <array>

#include "common/model/leak_count.h"
#include "protocol/core/tracer.h"

namespace tercet::protocol {

class LeakMeter {
 public:
  explicit LeakMeter(const Timing& timing, const Tracer* tracer = nullptr)
      : timing_(timing), tracer_(tracer) {}

  // On this tick, so many seats had done what was asked.
  void on_answer(LeakQuestion question, size_t seats, VirtualTime now);
  // Likewise, for a ReleaseGate's try on this rung.
  void on_try(LeakQuestion question, size_t seats, VirtualTime now, Rung tried);
  // For a look whose usual outcome is known beforehand. Any one host may have decided it, so each
  // is a close answer, and the unusual outcome is charged as an answer of one.
  void on_look(LeakQuestion question, bool is_unusual, VirtualTime now) {
    on_answer(question, is_unusual ? 1 : 2, now);
  }
  // From the guest's tenant, or from an earlier gateway.
  void owe_at_least(VirtualTime paid_at) { paid_at_ = std::max(paid_at_, paid_at); }
  // An overload or a lasting trouble is over. The wait is dropped until the next charge, unless the
  // meter is spent: the bound rests on that last wait alone.
  void waive_wait() { is_waived_ = true; }
  void set_deadline(Duration deadline) { timing_.deadline = deadline; }

  VirtualTime paid_at() const { return paid_at_; }
  bool owes_half_of_what_is_free(VirtualTime now) const {
    return paid_at_ - kFreeLeakDebt / 2 > now;
  }
  bool owes_much(VirtualTime now) const { return paid_at_ - kFreeLeakDebt > now; }
  // Whatever its last charged try needed.
  bool owes_a_wait(VirtualTime now) const { return paid_at_ - kLeakDebtWithAWait > now; }
  bool is_spent(VirtualTime now) const {
    return paid_at_ - time_to_pay_off(kDebtBands.back().bits) > now;
  }
  // The guest is on no lower rung than this,
  Rung rung(VirtualTime now) const {
    if (is_waived_ && !is_spent(now)) return 0;
    return owes_much(now) ? rung_for_leak_debt(timing_, paid_at_ - now, needed_) : 0;
  }
  // at least until this tick.
  VirtualTime keeps_rung_until(VirtualTime now) const;
  // The debt is about to have an effect that can be seen.
  void trace_debt(VirtualTime now) const {
    if (tracer_) tracer_->trace(trace::RanIntoDebt{now, paid_at_});
  }
  LeakCount count(VirtualTime now) const;

 private:
  struct History {
    uint64_t close_answers = 0;  // Since the last charge.
    size_t ones_in_a_row = 0;
  };

  Timing timing_;
  const Tracer* tracer_;
  LeakCount count_;
  std::array<History, kLeakQuestions> histories_;
  VirtualTime paid_at_;
  Duration needed_{};  // From the start of a step until the try after the last charged one.
  bool is_waived_ = false;
};

}  // namespace tercet::protocol
