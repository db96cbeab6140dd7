#include "protocol/sequencer/schedule.h"

#include <algorithm>

#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

constexpr VirtualTime kNever = VirtualTime::max();
constexpr unsigned kMostHalvings = 10;

Timing without_burst(Timing timing) {
  timing.slip_burst = 0;
  return timing;
}

}  // namespace

Schedule::Schedule(const Timing& timing, VirtualTime paid_at)
    : timing_(timing),
      budget_(timing, paid_at),
      overruns_(without_burst(timing), VirtualTime{}),
      outputs_(timing, budget_),
      acknowledgements_(timing, budget_, SlipKind::kLateSave) {}

void Schedule::note(const Entry& entry) {
  logged_ = entry.ladder;
  budget_.owe_at_least(entry.ladder.paid_at);
  budget_.hiccups().owe_at_least(entry.ladder.hiccups_paid_at);
  if (entry.is_batch()) undelivered_.push_back({entry.index, entry.anchor});
  for (const Decision& decision : entry.decisions) {
    const auto batch =
        std::ranges::lower_bound(undelivered_, decision.batch, {}, &Undelivered::batch);
    if (batch == undelivered_.end() || batch->batch != decision.batch) continue;
    batch->decided_in = batch->decided_in.value_or(entry.index);
  }
}

void Schedule::begin_epoch(Entry& first) {
  slips_before_epoch_ = logged_.slips;
  budget_.charge(first.anchor, SlipKind::kResumption);
  resumption_is_paid_ = jump_is_paid_ = true;
  stamp(first);
}

// Inputs that have waited are sealed now, and the clock may jump to now: all of it is one slip.
void Schedule::on_sealing_resumed(VirtualTime now) {
  if (!std::exchange(resumption_is_paid_, false)) budget_.charge(now, SlipKind::kResumption);
  outputs_.wait_for(now);
  jump_is_paid_ = true;
}

void Schedule::on_executed(Index executed, const GuestDemand& demand) {
  if (executed < executed_) return;
  executed_ = executed;
  next_activity_ = demand.next_activity.value_or(kNever);
  while (!undelivered_.empty() &&
         undelivered_.front().decided_in.value_or(executed + 1) <= executed) {
    undelivered_.pop_front();
  }
  const BacklogSample& sample = demand.backlog;
  if (sample.at <= last_sample_.at) return;
  if (sample.is_full != last_sample_.is_full) samples_.push_back(sample);
  last_sample_ = sample;
}

// The batches after a late one get the same time, until the anchors have caught up with it.
void Schedule::on_late_median(VirtualTime time, VirtualTime now) {
  if (std::exchange(last_late_median_, time) != time) budget_.charge(now, SlipKind::kLateMedian);
}

// A congestion lasts a whole number of fixed steps. Only a guest that is already slipping has one,
// for on a high rung its hosts may rightly be far behind.
void Schedule::on_tick(std::optional<Congestion> cause, VirtualTime now) {
  if (congested_ ? now < congested_->until : next_tick(cause, now) != now) return;
  if (!cause) {
    jump_is_paid_ = true;
    return congested_.reset();
  }
  if (!congested_ || congested_->cause != cause ||
      now - congested_->charged_at >= timing_.slip_refill) {
    TERCET_PROBE("schedule: congested");
    budget_.charge(now, SlipKind::kCongestion);
    if (cause == Congestion::kCannotRun) overruns_.charge(now);
    congested_ = {.cause = *cause, .charged_at = now};
  }
  congested_->until = round_up(now + kLongestLadderStep, timing_.tick);
}

std::optional<VirtualTime> Schedule::next_tick(std::optional<Congestion> cause,
                                               VirtualTime now) const {
  if (budget_.is_suspended(now)) return budget_.next_descent(now);
  if (congested_) return congested_->until;
  if (cause == Congestion::kLogFull || (cause && outputs_.is_behind(now))) return now;
  return std::nullopt;
}

void Schedule::stamp(Entry& entry) {
  if (entry.skips && !jump_is_paid_) budget_.charge(entry.anchor, SlipKind::kClockJump);
  jump_is_paid_ = false;
  entry.ladder = {budget_.paid_at(), budget_.rung(entry.anchor), slips(),
                  budget_.hiccups().paid_at()};
}

ReleaseGate::Watermarks Schedule::watermarks(VirtualTime oldest_held) const {
  return {std::min(next_activity_, undelivered_.empty() ? kNever : undelivered_.front().anchor),
          std::min(oldest_held, samples_.empty() ? kNever : samples_.front().at - 1ns)};
}

VirtualTime Schedule::release_outputs(VirtualTime now, VirtualTime oldest_held) {
  const VirtualTime due = outputs_.advance(now, watermarks(oldest_held));
  for (; !samples_.empty() && samples_.front().at <= due; samples_.pop_front()) {
    backlogged_ = samples_.front().is_full;
  }
  return due;
}

std::optional<VirtualTime> Schedule::next_release(VirtualTime now, VirtualTime oldest_held) const {
  return outputs_.next_try(now, watermarks(oldest_held));
}

std::optional<Congestion> Schedule::congestion(VirtualTime now) const {
  if (budget_.is_suspended(now)) return Congestion::kSuspended;
  if (congested_ && congested_->cause != Congestion::kLongPause) return congested_->cause;
  return backlogged_ ? std::optional(Congestion::kBacklog) : std::nullopt;
}

bool Schedule::withholds_time(VirtualTime now) const {
  return budget_.is_suspended(now) || (congested_ && congested_->cause != Congestion::kLogFull);
}

unsigned Schedule::slowdown(VirtualTime now) const {
  return std::min(slowdown_on(budget_.overdraft(now)) + overruns_.overdraft(now), kMostHalvings);
}

}  // namespace tercet::protocol
