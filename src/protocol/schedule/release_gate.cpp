#include "protocol/schedule/release_gate.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "common/base/probe.h"
#include "common/exchange/large_body.h"

namespace tercet::protocol {
namespace {

constexpr VirtualTime kNothing = VirtualTime::min();
// A lone stall of 20 ms delays the replies of about 64 ms, and hosts that are late for half a
// minute cost about 14 late steps.
constexpr RemedyLength::Terms kHolds = {.shortest = 32ms, .longest = 4096ms, .calm = 2s};
constexpr Duration kBetweenHoldsCutShort = 8s;
// For the new seat to run what has gathered in the pause.
constexpr Duration kHoldAfterAPause = 64ms;
// For hosts that take five times as long as the guest's clock counts.
constexpr int kMostWaitsPerWork = 4;
// Of the end of the longest hold, unless an output has left in time after the first of these. A
// quiet guest meets its trouble only with its next request.
constexpr Duration kTroubleIsOverAfter = 512ms;
constexpr Duration kLastingTroubleReturnsWithin = 4s;

}  // namespace

ReleaseGate::ReleaseGate(const Timing& timing, SlipBudget& budget, SlipKind kind,
                         const LeakMeter* meter)
    : timing_(timing), budget_(budget), kind_(kind), meter_(meter), hold_length_(kHolds) {}

VirtualTime ReleaseGate::due_before(VirtualTime now, Rung rung) const {
  return now - wait_on(timing_, rung) + head_of_step(timing_);
}

// What comes while nothing may leave anyway is not late.
void ReleaseGate::note_arrival(VirtualTime made, VirtualTime now) {
  if (!slip_ && made < due_before(now, rung(now))) {
    has_latecomer_ = true;
  }
}

VirtualTime ReleaseGate::advance(VirtualTime now, const Watermarks& watermarks) {
  TERCET_CHECK(now == round_down(now, timing_.tick));
  last_try_.reset();
  const bool had_latecomer = std::exchange(has_latecomer_, false);
  if (slip_) skip_rungs_below_the_least(now);
  if (slip_ && now < slip_->next_try) return kNothing;

  if (!slip_) make_time_for_large_bodies(now);
  const VirtualTime due = due_before(now, rung(now));
  last_try_ = {due, watermarks.settled >= due && !had_latecomer, rung(now),
               slip_ && (slip_->kind == SlipKind::kResumption || slip_->is_cause_gone)};
  if (!slip_ && (watermarks.settled < due || had_latecomer)) {
    TERCET_PROBE("gate: slipped");
    budget_.charge(kind_, now);
    slip_ = {.kind = kind_, .rung = rung(now), .began = now};
    if (meter_) slip_->meter_paid_at = meter_->paid_at();
    climb(now);
    return kNothing;
  }
  if (watermarks.settled < due) {
    climb(now);
    return kNothing;
  }
  if (slip_) end_slip(now);
  if (watermarks.oldest_held < due && now - kTroubleIsOverAfter > longest_hold_ends_)
    longest_hold_ends_ = kNever;
  make_time_for_long_work(due, now);
  return due;
}

// If a notice could spare its own step a slip, a host would choose that by sending it, and the
// meter, which counts completed steps, would not know.
void ReleaseGate::make_time_for_long_work(VirtualTime due, VirtualTime now) {
  while (!long_work_.empty() && long_work_.begin()->first < due) {
    const auto [at, work] = *long_work_.begin();
    long_work_.erase(long_work_.begin());
    works_until_ = at + work.until_next_notice();
    if (now >= allows_for_work_until_) continue;
    const Rung rung = rung_of_at_least(timing_, waits_per_work_ * work.next_notice());
    // The second wait is for the requests that have queued up meanwhile.
    const VirtualTime until = works_until_ + 2 * (wait_on(timing_, rung) + timing_.tick);
    for_latest_work_ = {rung, round_up(until, timing_.tick)};
    if (rung >= rung_for_work(now)) for_longest_work_ = for_latest_work_;
  }
}

// The guest may have begun its next computation within the wait. So it comes down a rung at a time,
// and meets that one's notices before it meets the hosts' lag.
Rung ReleaseGate::rung_for_work(VirtualTime now) const {
  Rung rung = 0;
  for (Hold hold : {for_longest_work_, for_latest_work_}) {
    while (hold.rung > 0 && now >= hold.until) hold = one_rung_down(hold);
    rung = std::max(rung, hold.rung);
  }
  return rung;
}

ReleaseGate::Hold ReleaseGate::one_rung_down(const Hold& hold) const {
  return {hold.rung - 1, hold.until + 2 * timing_.tick};
}

// It goes by the slips, the charges and the guest's notices, so it tells nothing more.
void ReleaseGate::learn_from_charge(const Slip& slip, VirtualTime now) {
  const VirtualTime due = due_before(now, slip.rung);
  const bool was_at_work = due <= works_until_ + timing_.tick ||
                           (!long_work_.empty() && long_work_.begin()->first < due);
  if (was_at_work) {
    waits_per_work_ =
        now < allows_for_work_until_ ? std::min(2 * waits_per_work_, kMostWaitsPerWork) : 1;
    allows_for_work_until_ = meter_->paid_at();
    meter_->trace_debt(now);
  } else if (kind_ == SlipKind::kLateStep && slip.began >= longest_hold_ends_ &&
             slip.began - longest_hold_ends_ <= kLastingTroubleReturnsWithin &&
             wait_on(timing_, slip.rung) <= 2 * stride(timing_)) {
    TERCET_PROBE("gate: found a trouble lasting");
    lasting_ = {slip.rung, kNever};
  }
}

// A notice that is due and has not come makes its step late. So without a slip, all have come.
void ReleaseGate::make_time_for_large_bodies(VirtualTime now) {
  while (!large_bodies_.empty() && large_bodies_.begin()->first < due_before(now, rung(now))) {
    const auto [at, is_long] = large_bodies_.extract(large_bodies_.begin()).value();
    const Duration wait = is_long ? kTimeForLongOutput : kTimeForLargeBody;
    // What is made at the end of the notice's span has the whole wait too.
    const VirtualTime until = at + kLargeBodyNoticeSpan + wait + 3 * timing_.tick;
    Hold& hold = is_long ? for_long_output_ : for_large_body_;
    hold = {rung_within(timing_, wait), std::max(hold.until, round_up(until, timing_.tick))};
  }
}

// The next try is when the same step is due on the next rung.
void ReleaseGate::climb(VirtualTime now) {
  slip_->has_climbed = true;
  if (slip_->rung == top_rung(timing_)) {
    slip_->outlasted_top_rung = true;
    slip_->next_try = now + stride(timing_);
    return;
  }
  const Rung from = slip_->rung++;
  slip_->next_try = now + wait_on(timing_, slip_->rung) - wait_on(timing_, from);
}

void ReleaseGate::skip_rungs_below_the_least(VirtualTime now) {
  const Rung least = least_rung(now);
  if (slip_->rung >= least || now < slip_->next_try) return;
  slip_->next_try += wait_on(timing_, least) - wait_on(timing_, slip_->rung);
  slip_->rung = least;
}

void ReleaseGate::end_slip(VirtualTime now) {
  const Slip slip = std::exchange(slip_, std::nullopt).value();
  budget_.note_size(slip.kind, now, slip.rung + slip.outlasted_top_rung);
  if (slip.outlasted_top_rung) budget_.charge_long_end(slip.kind, now, now);
  // A new gateway's first step was on time, so it is no reason to keep an old rung for longer.
  VirtualTime until =
      slip.has_climbed ? hold_length_.begin(now - wait_on(timing_, slip.rung), now) : hold_.until;
  const bool was_charged = meter_ && meter_->paid_at() > slip.meter_paid_at;
  if (was_charged) learn_from_charge(slip, now);
  // With short holds, two hosts that stay late would run up the meter's whole debt in a second.
  // Slips to a high rung take long by themselves, and its hold would cost much once they are over.
  if (was_charged && wait_on(timing_, slip.rung) <= 2 * stride(timing_) &&
      meter_->owes_half_of_what_is_free(now)) {
    until = longest_hold_ends_ = now + kHolds.longest;
  }
  if (now < let_go_by_) until = std::min(until, let_go_by_);
  hold_ = {slip.rung, round_up(std::max({now, until, budget_.within_burst_at()}), timing_.tick)};
  if (slip.is_cause_gone) cut_hold_short(now);
}

// It is worth a slip only if the rung is high, and the guest has slips to spare. A seat that comes
// and goes meets the whole hold from its second time on.
void ReleaseGate::cut_hold_short(VirtualTime now) {
  const VirtualTime until = round_up(now + kHoldAfterAPause, timing_.tick);
  if (wait_on(timing_, hold_.rung) <= stride(timing_) || hold_.until <= until + stride(timing_) ||
      budget_.owed(now) >= timing_.slip_burst || now < may_cut_short_at_) {
    return;
  }
  TERCET_PROBE("gate: cut a hold short after a pause");
  budget_.charge(SlipKind::kResumption, now);
  budget_.note_size(SlipKind::kResumption, now, 0);
  hold_.until = until;
  may_cut_short_at_ = now + kBetweenHoldsCutShort;
}

void ReleaseGate::let_go_by(VirtualTime time) {
  let_go_by_ = time;
  const VirtualTime until = round_up(std::max(time, budget_.within_burst_at()), timing_.tick);
  hold_.until = std::min(hold_.until, until);
}

// A slip that was under way needs no end of its own, for this one's tick says when it was.
void ReleaseGate::resume_at(VirtualTime step) {
  slip_.reset();
  const Rung held = rung(step);
  slip_ = {.kind = SlipKind::kResumption, .next_try = step + wait_on(timing_, held), .rung = held};
}

std::optional<VirtualTime> ReleaseGate::next_try(VirtualTime now,
                                                 const Watermarks& watermarks) const {
  // A guest's clock shows on which try a large body's wait began, so no host may choose that.
  const VirtualTime large_body = large_bodies_.empty() ? kNever : large_bodies_.begin()->first;
  const VirtualTime first = std::min({watermarks.settled, watermarks.oldest_held, large_body});
  if (!slip_ && first == kNever) return std::nullopt;
  if (slip_) return slip_->next_try;

  const VirtualTime step = step_of_release(timing_, first);
  const auto due_under = [&](const Hold& hold) {
    return std::min(step + wait_on(timing_, hold.rung_at(now)), std::max(step, hold.until));
  };
  const Hold for_debt = meter_ ? Hold{meter_->rung(now), meter_->keeps_rung_until(now)} : Hold{};
  VirtualTime for_work = step;
  for (Hold hold : {for_longest_work_, for_latest_work_}) {
    for (; hold.rung > 0; hold = one_rung_down(hold))
      for_work = std::max(for_work, due_under(hold));
  }
  return std::max({due_under(hold_), due_under(floor_), due_under(for_queue_),
                   due_under(for_large_body_), due_under(for_long_output_), for_work,
                   due_under(lasting_), due_under(for_stalls_), due_under(for_debt)});
}

}  // namespace tercet::protocol
