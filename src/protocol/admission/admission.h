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
// once nothing has been refused or late for 3 s.
//
// While requests are still refused, the limit grows as soon as two seats have *room*: they have
// seldom had a queue under it.
//
// Invariant: no debt to the leak meter makes a cut, or keeps a limit down. Seats that may not be
// asked are taken to have room.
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
    // An index into kCutShares, or kLifted. A guest that is still being refused is not lifted at
    // once: it stays cut, and its limit grows quickly.
    uint32_t size = kLifted;
    VirtualTime queue_gone_at;
  };
  // Hears each answer: how many seats said yes. With an empty one, the seats are asked nothing.
  using Meter = std::function<void(size_t seats)>;

  explicit Admission(Duration tick);

  AdmissionBudget& budget() { return budget_; }
  bool is_cut() const { return budget_.is_cut(); }
  // Each change of the verdict, when it becomes public.
  void on_backlog(OwnBacklog backlog, VirtualTime sampled_at, VirtualTime now);
  OwnBacklog backlog() const { return backlog_; }

  // A longer allowance has room for a longer queue before the next cut.
  void set_allowance(Duration allowance) { allowance_ = allowance; }
  void set_voting_seats(Slots seats, MatesByZone zone_mates = {});
  void on_progress(Slot slot, const SeatProgress& progress, VirtualTime now);
  // Delivery has been held up for so long, until `end`.
  void on_stall(Duration length, VirtualTime end);
  // Clients that wait for late replies send nothing, so that is no calm.
  void on_late_step(VirtualTime ended) { late_at_ = ended; }
  // Whether two seats have lately had a queue, even too little for a cut. This is not public.
  bool has_had_a_queue(VirtualTime now) const;

  // The first tick on which look() has something to do, or kNever.
  VirtualTime next_look(VirtualTime now, bool may_ask_seats = true) const;
  // Requires: next_look(now) <= now. The guest's outputs are `late_by` behind their deadline.
  std::optional<Change> look(const Meter& meter, Duration late_by, VirtualTime now);

 private:
  SeatLoad::Tolerance tolerance(VirtualTime now) const;
  size_t count_able(double rate, VirtualTime now) const;
  bool is_any_seat_overloaded(VirtualTime now) const;
  VirtualTime lifts_at() const;
  VirtualTime lets_grow_at(bool may_ask_seats) const;
  bool has_room(const Meter& meter, VirtualTime now);
  Change cut(const Meter& meter, Duration late_by, VirtualTime now);
  void limit_to(double rate, Duration queued_for, VirtualTime now);

  const Duration tick_;
  const Duration grid_;
  AdmissionBudget budget_{tick_};
  OwnBacklog backlog_ = OwnBacklog::kNone;
  Quorum voting_;
  PerSlot<SeatLoad> seats_;
  Duration allowance_ = kAllowance;
  VirtualTime queue_gone_at_ = VirtualTime(-1h);  // Of the last cut.
  VirtualTime late_at_;
  double highest_rate_ = 0;  // Of any cut since the last deep one.
  double queued_share_with_room_ = 0;
  VirtualTime next_room_question_;
  Duration between_room_questions_{};
};

}  // namespace tercet::protocol
