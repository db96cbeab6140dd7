#include "protocol/sequencer/release_gate.h"

#include <algorithm>

#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

constexpr VirtualTime kNothing = VirtualTime::min();
constexpr VirtualTime kNever = VirtualTime::max();
// A rest lasts for its rung's deadline, but is never shorter than this rung's.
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

VirtualTime ReleaseGate::advance(VirtualTime now, const Watermarks& watermarks) {
  const Rung before = std::exchange(last_rung_, rung(now));
  if (budget_.is_suspended(now)) return kNothing;
  if (slip_) return now < slip_->next_try ? kNothing : try_again(now, watermarks);

  const VirtualTime due = due_before(now, last_rung_);
  const VirtualTime step = first_step(watermarks);
  // The gateway itself was away, or a dispute between copies held up one of them.
  const bool overdue = step < due_before(now, std::max(before, last_rung_)) - timing_.tick;
  if (watermarks.settled >= due && !overdue) return due;

  TERCET_PROBE("gate: slipped");
  begin_slip(step, now);
  slip_->was_late = true;
  budget_.charge(now, kind_);
  return try_again(now, watermarks);
}

void ReleaseGate::begin_slip(VirtualTime step, VirtualTime now) {
  slip_ = {step, now, now, std::max(delay(now), timing_.tick)};
}

VirtualTime ReleaseGate::try_again(VirtualTime now, const Watermarks& watermarks) {
  if (watermarks.settled < slip_->step + timing_.tick) {
    // A slip's length is told in a bounded number of tries, so a long one counts as several.
    if (now - slip_->charged_at >= timing_.slip_refill)
      budget_.charge(slip_->charged_at = now, kind_);
    const Duration longest =
        round_up(VirtualTime(kLongestLadderStep), timing_.tick) - VirtualTime{};
    slip_->next_try = now + std::min(slip_->wait, longest);
    slip_->wait = std::min(2 * slip_->wait, longest);
    return kNothing;
  }
  if (slip_->was_late) budget_.hiccups().note(now - slip_->step, now);
  slip_.reset();
  resting_rung_ = 0;
  while (watermarks.settled < due_before(now, resting_rung_) && resting_rung_ < top_rung(timing_)) {
    ++resting_rung_;
  }
  resting_until_ = now + delay_on(std::max(resting_rung_, kShortestRest));
  last_rung_ = rung(now);
  return budget_.is_suspended(now) ? kNothing : due_before(now, last_rung_);
}

std::optional<VirtualTime> ReleaseGate::next_try(VirtualTime now,
                                                 const Watermarks& watermarks) const {
  if (!slip_ && first_step(watermarks) == kNever) return std::nullopt;
  VirtualTime next = budget_.next_descent(now).value_or(kNever);
  if (budget_.is_suspended(now)) return round_up(next, timing_.tick);
  if (slip_) return slip_->next_try;
  if (now < resting_until_ && resting_rung_ > 0) next = std::min(next, resting_until_);
  return round_up(std::min(next, first_step(watermarks) + delay(now)), timing_.tick);
}

}  // namespace tercet::protocol
