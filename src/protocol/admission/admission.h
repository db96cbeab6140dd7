// Turns the signs of overload into one guest's AdmissionBudget.
//
// The guest's own backlog and replies are public, and go straight to the budget. The hosts' pace is
// not. It reaches the budget only through questions of the form "how many seats can ...?", which
// are asked on a grid of 64 ms, and which the leak meter hears before they have any effect.
//
// Say that a guest is given 1,000 requests a second, and its seats can run 380, 400 and 500. None
// can run 1,000, so there will be a *cut*. None can run the shares 0.91 to 0.57 of that either. One
// can run 0.44, so there a single host has decided, and the meter charges. Three can run 0.31, and
// 310 a second is the new limit.
//
// Hosts that are nine tenths busy often miss a deadline. So a guest that is cut keeps a rung that
// leaves room for a short queue: its *allowance*. The cut is *lifted*, and the allowance with it,
// once nothing has been refused for 3 s and two seats are at ease.
#pragma once

#include <functional>
#include <optional>

#include "common/spec/slips.h"
#include "protocol/admission/backlog_judge.h"
#include "protocol/admission/budget.h"
#include "protocol/admission/seat_load.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class Admission {
 public:
  // With the deadline and a tick, an admitted request then takes under 250 ms.
  static constexpr Duration kAllowance = 128ms;

  struct SeatProgress {
    VirtualTime saved;                   // The anchor of its last synced entry.
    std::optional<VirtualTime> reached;  // Empty if it has run that entry too.
  };
  struct Change {
    uint32_t size = kLifted;  // Or an index into kCutShares.
    VirtualTime queue_gone_at;
  };
  // Hears each answer: how many seats said yes.
  using Meter = std::function<void(size_t seats)>;

  explicit Admission(Duration tick);

  AdmissionBudget& budget() { return budget_; }
  bool is_cut() const { return budget_.is_cut(); }
  // Each change of the verdict, when it becomes public.
  void on_backlog(OwnBacklog backlog, VirtualTime sampled_at, VirtualTime now);
  OwnBacklog backlog() const { return backlog_; }

  // Questions cost bits. While the guest owes the meter many, its limit grows slowly, and once it
  // is cut nothing more is asked: it goes by its late steps.
  void set_owes_much(bool owes_much) { owes_much_ = owes_much; }
  void set_voting_seats(Slots seats, Slots zone_mates = {});
  void on_progress(Slot slot, const SeatProgress& progress, VirtualTime now);
  // Delivery has been held up for so long, until `end`.
  void on_stall(Duration length, VirtualTime end);
  // Whether two seats have lately had a queue, even too little for a cut. This is not public.
  bool has_had_a_queue(VirtualTime now) const;

  // The first tick on which look() has something to ask, or kNever.
  VirtualTime next_look(VirtualTime now) const;
  // Requires: next_look(now) <= now. The guest's outputs are `late_by` behind their deadline.
  std::optional<Change> look(const Meter& meter, Duration late_by, VirtualTime now);
  // Outputs have left on a higher rung than before, which is public.
  void on_late_step(Duration late_by, VirtualTime now);

 private:
  bool asks_nothing() const { return is_cut() && owes_much_ && !must_measure_; }
  void limit_to(double rate, Duration least_period, Duration late_by, VirtualTime now);
  size_t count_able(double rate, VirtualTime now) const;
  size_t count_at_ease_since(VirtualTime time) const;
  bool is_any_seat_overloaded(VirtualTime now) const;
  VirtualTime asks_to_lift_at() const;
  Change cut(const Meter& meter, Duration late_by, VirtualTime now);

  const Duration tick_;
  const Duration grid_;
  AdmissionBudget budget_{tick_};
  OwnBacklog backlog_ = OwnBacklog::kNone;
  Quorum voting_;
  PerSlot<SeatLoad> seats_;
  VirtualTime lift_refused_at_;
  bool owes_much_ = false;
  bool must_measure_ = false;  // It is very late even below that rate, so the capacity has fallen.
  double measured_rate_ = 0;   // Of the last cut that asked the seats.
  VirtualTime queue_gone_at_;
};

}  // namespace tercet::protocol
