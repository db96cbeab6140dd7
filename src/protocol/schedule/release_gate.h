// Says when the things that a guest has made may leave.
//
// The gate is asked once a tick. Its `now` is always the start of a step: the one whose deadline
// has just come. On rung 0 it then lets out all that was made up to the head of that step, provided
// that two replicas have sent all of it. On a higher rung it does the same for a step that is older
// by that rung's wait.
//
//                    all has come                           the missed step has come
//                    +----------+                    +-------------------------------------+
//                    v          |       it has not   |                                     v
//                  ON RUNG 0 ---+---------------> SLIPPING <-------------------------- HOLDING
//                    ^                 (a slip)    |    ^     a later step has not         |
//                    |                             +----+     (another slip)               |
//                    |                      still not: up a rung                           |
//                    +---------------------------------------------------------------------+
//                                         the hold is over
//
// For example, with a tick of 8 ms, the copies of step 80 come 20 ms after its deadline. The gate
// finds them missing at 80, at 88 on rung 1, and at 96 on rung 2. At 112, on rung 3, they are
// there, and leave. Every later step now waits 32 ms too, so hosts that stay late make no more
// slips. The hold lasts 32 ms, and twice as long for each slip that follows soon, up to 4 s. It
// also lasts for as long as the guest owes more than its burst. Then the guest goes straight back
// to the lowest rung that its LeakMeter allows.
//
// A seat that is down for 800 ms leaves the guest on a rung of 768 ms or more, and a request that
// makes two calls would then wait that out three times more. Nothing is late once the seat is
// replaced, so such a hold is cut short. That shows that a seat was down, and is one more slip.
//
// Two troubles would be charged again and again, so the gate stops meeting them:
//
//   - Hosts that are slower than the guest's clock miss each rung in turn during one long
//     computation. After one such charge, and until that is paid off, a computation's outputs wait
//     as long again as it has lasted. Each further charge doubles that.
//   - Two hosts that stay late miss rung 0 whenever a hold ends. If that happens after the longest
//     hold, the trouble is *lasting*, and the rung is kept until the Schedule has found it over.
//
// So all that the times of release say of the hosts is on which tick each slip began, and on which
// rung it ended. A slip that outlasts the top rung is tried after each further stride, and its end
// is charged as a second slip.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>

#include "common/exchange/long_work.h"
#include "protocol/schedule/leak_meter.h"
#include "protocol/schedule/remedy_length.h"
#include "protocol/schedule/slip_budget.h"

namespace tercet::protocol {

class ReleaseGate {
 public:
  struct Watermarks {
    // All that was made before this has come. VirtualTime::max() if nothing more is expected.
    VirtualTime settled = VirtualTime::max();
    // When the oldest thing that waits at the gate was made.
    VirtualTime oldest_held = VirtualTime::max();
  };

  // The rung on which the last slip ended.
  struct Hold {
    Rung rung = 0;
    VirtualTime until;

    Rung rung_at(VirtualTime now) const { return now < until ? rung : 0; }
  };

  // The gate has looked whether all that was made before `due` has come.
  struct Try {
    VirtualTime due;
    bool has_come = false;
    Rung rung = 0;
    bool ends_an_outage = false;  // The step has waited for a gateway, a quorum or a third seat.
  };

  // A late step is charged as `kind`. A gate that waits for no host has no `meter`.
  ReleaseGate(const Timing& timing, SlipBudget& budget, SlipKind kind,
              const LeakMeter* meter = nullptr);

  // Something has come to wait at the gate. It can be late even though its step was settled, as
  // when a dispute between copies held it up.
  void note_arrival(VirtualTime made, VirtualTime now);
  // Whatever was made before the time that this returns is to leave now.
  VirtualTime advance(VirtualTime now, const Watermarks& watermarks);
  // Empty if the last advance() did not look.
  const std::optional<Try>& last_try() const { return last_try_; }
  // When advance() is next needed, unless the watermarks move. That may be in the past.
  std::optional<VirtualTime> next_try(VirtualTime now, const Watermarks& watermarks) const;

  // Sealing has resumed at this step. Nothing leaves until the step has come. The caller has
  // charged that as a resumption.
  void resume_at(VirtualTime step);

  // The guest is on no lower rung than this, whatever its slips. See Admission.
  void set_floor(const Hold& floor) { floor_ = floor; }
  // Likewise, for a queue that is growing or draining.
  void make_room(const Hold& room) { for_queue_ = room; }
  // Likewise, until this is called again. See StallCover.
  void cover_stalls(Rung rung) { for_stalls_ = {rung, kNever}; }
  // The guest handles a large body from this time on, so its outputs wait longer for a while. That
  // begins only when this time is due: how much sooner a notice had come must not show.
  void note_large_body(VirtualTime at, bool is_long = false) { large_bodies_.emplace(at, is_long); }
  // Likewise, but this has its effect only once its step has left.
  void note_long_work(VirtualTime at, const LongWork& work) { long_work_.emplace(at, work); }
  // Zero, unless the trouble is lasting.
  Rung lasting_rung() const { return lasting_.rung; }
  void end_lasting_trouble() { lasting_ = {}; }
  // What made the hosts late will be gone by then. So no hold that has begun by then lasts longer,
  // unless the guest owes more than its burst.
  void let_go_by(VirtualTime time);
  // Whatever slip is under way has waited for a seat that was down, and three vote again.
  void note_cause_gone() {
    if (slip_) slip_->is_cause_gone = true;
  }

  bool is_slipping() const { return slip_.has_value(); }
  bool has_outlasted_top_rung() const { return slip_ && slip_->outlasted_top_rung; }
  Rung rung(VirtualTime now) const {
    return slip_ ? std::max(slip_->rung, least_rung(now)) : held_rung(now);
  }
  Rung held_rung(VirtualTime now) const {
    return std::max({hold_.rung_at(now), floor_.rung_at(now), for_queue_.rung_at(now),
                     for_large_body_.rung_at(now), for_long_output_.rung_at(now),
                     rung_for_work(now), lasting_.rung, least_rung(now)});
  }
  Rung rung_for_work(VirtualTime now) const;
  const Hold& hold() const { return hold_; }
  // The holds that the guest has brought about by itself.
  std::array<Hold, 3> own_holds() const {
    return {for_large_body_, for_long_output_, for_longest_work_};
  }
  // From the log of an earlier gateway.
  void inherit(const Hold& hold) { hold_ = hold; }

 private:
  struct Slip {
    SlipKind kind;
    VirtualTime next_try;
    Rung rung = 0;             // Of that try.
    bool has_climbed = false;  // A resumption may end on its first try.
    bool outlasted_top_rung = false;
    bool is_cause_gone = false;
    VirtualTime meter_paid_at = kNever;  // As it began.
    VirtualTime began;
  };

  // Unlike the holds, this lifts a slip that is under way too.
  Rung least_rung(VirtualTime now) const {
    return std::max(for_stalls_.rung, meter_ ? meter_->rung(now) : 0);
  }
  VirtualTime due_before(VirtualTime now, Rung rung) const;
  void make_time_for_large_bodies(VirtualTime now);
  void make_time_for_long_work(VirtualTime due, VirtualTime now);
  Hold one_rung_down(const Hold& hold) const;
  void learn_from_charge(const Slip& slip, VirtualTime now);
  void climb(VirtualTime now);
  void skip_rungs_below_the_least(VirtualTime now);
  void end_slip(VirtualTime now);
  void cut_hold_short(VirtualTime now);

  const Timing timing_;
  SlipBudget& budget_;
  const SlipKind kind_;
  const LeakMeter* meter_;
  RemedyLength hold_length_;
  bool has_latecomer_ = false;  // Since the last advance().
  std::optional<Try> last_try_;
  std::optional<Slip> slip_;
  Hold hold_;
  Hold floor_;
  Hold for_queue_;
  Hold for_stalls_;
  Hold for_large_body_;
  Hold for_long_output_;
  std::set<std::pair<VirtualTime, bool>> large_bodies_;  // Not yet due.
  std::map<VirtualTime, LongWork> long_work_;            // Likewise.
  VirtualTime works_until_ = VirtualTime::min();         // At most, unless a further notice comes.
  int waits_per_work_ = 0;
  VirtualTime allows_for_work_until_;
  Hold for_longest_work_;
  Hold for_latest_work_;
  VirtualTime longest_hold_ends_ = kNever;  // The last that a charge brought.
  Hold lasting_;
  VirtualTime let_go_by_;
  VirtualTime may_cut_short_at_ = VirtualTime::min();
};

}  // namespace tercet::protocol
