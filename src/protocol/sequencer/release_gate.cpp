#include "protocol/sequencer/release_gate.h"

#include <algorithm>
#include <utility>

#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

constexpr VirtualTime kNothing = VirtualTime::min();
constexpr VirtualTime kNever = VirtualTime::max();
// A rest lasts for its rung's deadline, but no longer than a step of the ladder: the hosts may have
// caught up long before. It is never shorter than this rung's deadline.
constexpr Rung kShortestRest = 3;

}  // namespace

Rung ReleaseGate::rung(VirtualTime now) const {
  return std::max(budget_.rung(now), now < resting_until_ ? resting_rung_ : 0);
}

// What the deadline has beyond whole ticks is part of the guest's place in the tick.
Duration ReleaseGate::delay_on(Rung rung) const {
  const Duration delay = deadline_on(timing_, rung) - timing_.deadline % timing_.tick;
  return round_up(VirtualTime(delay), timing_.tick).time_since_epoch();
}

VirtualTime ReleaseGate::first_step(const Watermarks& watermarks) const {
  const VirtualTime first = std::min(watermarks.settled, watermarks.oldest_held);
  return first == kNever ? kNever : round_down(first, timing_.tick);
}

VirtualTime ReleaseGate::due_before(VirtualTime now, Rung rung) const {
  return now - delay_on(rung) + timing_.tick;
}

void ReleaseGate::note_arrival(VirtualTime made, VirtualTime now) {
  has_latecomer_ = has_latecomer_ || made < due_before(now, rung(now));
}

// One replica's word is enough: a guest could choose code that only its slowest host overruns. That
// host alone can cause no slip, and it is only at a slip's end that this has any effect.
void ReleaseGate::note_overrun(Duration behind, VirtualTime now) {
  if (behind >= deadline_on(timing_, budget_.rung(now)) / 2) overran_at_ = now;
}

// What has waited out a suspension is not overdue, or the guest would be suspended for that again,
// and for ever.
bool ReleaseGate::is_overdue(VirtualTime step, VirtualTime now) const {
  const VirtualTime last_tick = now - timing_.tick;
  if (budget_.is_suspended(last_tick)) return false;
  return step < due_before(last_tick, std::max(rung(last_tick), rung(now)));
}

VirtualTime ReleaseGate::advance(VirtualTime now, const Watermarks& watermarks) {
  const bool had_latecomer = std::exchange(has_latecomer_, false);
  if (budget_.is_suspended(now)) return kNothing;
  if (slip_) return now < slip_->next_try ? kNothing : try_again(now, watermarks);

  const VirtualTime due = due_before(now, rung(now));
  const VirtualTime step = first_step(watermarks);
  // A gateway that is itself late with what came in time says nothing of the hosts, and no rung
  // would help it.
  if (watermarks.settled >= due && !(had_latecomer && is_overdue(step, now))) return due;

  TERCET_PROBE("gate: slipped");
  begin_slip(step, now);
  slip_->missed = now - delay(now);
  budget_.charge(now, kind_);
  return try_again(now, watermarks);
}

void ReleaseGate::begin_slip(VirtualTime step, VirtualTime now) {
  slip_ = {step, now, now, std::max(delay(now), timing_.tick)};
}

VirtualTime ReleaseGate::try_again(VirtualTime now, const Watermarks& watermarks) {
  const Duration longest = round_up(VirtualTime(kLongestLadderStep), timing_.tick) - VirtualTime{};
  // Unless some rung can be met, what left now would show how far the hosts have got.
  if (watermarks.settled <
      std::max(slip_->step + timing_.tick, due_before(now, top_rung(timing_)))) {
    // A slip's length is told in a bounded number of tries, so a long one counts as several.
    if (now - slip_->charged_at >= timing_.slip_refill)
      budget_.charge(slip_->charged_at = now, kind_);
    slip_->next_try = now + std::min(slip_->wait, longest);
    slip_->wait = std::min(2 * slip_->wait, longest);
    return kNothing;
  }
  const bool overran = slip_->missed && overran_at_ > *slip_->missed;
  if (slip_->missed) budget_.note_late_step(now - *slip_->missed, overran, now);
  slip_.reset();
  resting_rung_ = 0;
  while (watermarks.settled < due_before(now, resting_rung_)) ++resting_rung_;
  budget_.trace_end(kind_, now, resting_rung_, overran);
  resting_until_ =
      now + std::max(delay_on(kShortestRest), std::min(delay_on(resting_rung_), longest));
  return budget_.is_suspended(now) ? kNothing : due_before(now, rung(now));
}

std::optional<VirtualTime> ReleaseGate::next_try(VirtualTime now,
                                                 const Watermarks& watermarks) const {
  if (!slip_ && first_step(watermarks) == kNever) return std::nullopt;
  if (budget_.is_suspended(now)) return round_up(budget_.next_descent(now).value(), timing_.tick);
  if (slip_) return slip_->next_try;
  const VirtualTime next = next_shorter_delay(now).value_or(kNever);
  return round_up(std::min(next, first_step(watermarks) + delay(now)), timing_.tick);
}

std::optional<VirtualTime> ReleaseGate::next_shorter_delay(VirtualTime now) const {
  const std::optional<VirtualTime> descent = budget_.next_descent(now);
  if (now >= resting_until_ || resting_rung_ == 0) return descent;
  return std::min(descent.value_or(kNever), resting_until_);
}

}  // namespace tercet::protocol
