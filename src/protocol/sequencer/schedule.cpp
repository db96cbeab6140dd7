#include "protocol/sequencer/schedule.h"

#include <algorithm>

#include "common/base/probe.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {
namespace {

constexpr VirtualTime kNever = VirtualTime::max();

}  // namespace

Schedule::Schedule(const Timing& timing, VirtualTime paid_at, const Tracer* tracer)
    : timing_(timing),
      budget_(timing, paid_at, tracer),
      outputs_(timing, budget_),
      acknowledgements_(timing, budget_, SlipKind::kLateSave) {}

void Schedule::note(const Entry& entry) {
  logged_ = entry.ladder;
  budget_.owe_at_least(entry.ladder);
  const VirtualTime from = std::exchange(horizon_, entry.anchor + timing_.tick);
  if (entry.skips || entry.withholds) {
    gaps_.push_back({entry.index, from, entry.withholds ? horizon_ : entry.anchor});
    if (!withheld_) samples_[gaps_.back().to] = std::nullopt;
  }
  withheld_ = entry.withholds;
  if (entry.is_batch()) {
    undelivered_.push_back({entry.index, entry.anchor});
  } else if (!entry.upgrade.empty()) {
    undelivered_.push_back({entry.index, entry.anchor, entry.index});
  }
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
  // Nothing is seen of a guest before it first serves.
  const bool is_fresh = first.index == 1;
  resumption_paid_until_ = is_fresh ? kNever : first.anchor + kTicksToResume * timing_.tick;
  jump_is_paid_ = true;
  stamp(first);
}

void Schedule::on_executed(Index executed, const GuestDemand& demand) {
  if (executed < executed_) return;
  executed_ = executed;
  next_activity_ = demand.next_activity.value_or(kNever);
  while (!undelivered_.empty() &&
         undelivered_.front().decided_in.value_or(executed + 1) <= executed) {
    undelivered_.pop_front();
  }
  hear_samples(demand.backlog);
  // A batch that waits for its decision holds the replicas back from the gaps after it.
  const Index played =
      undelivered_.empty() ? executed : std::min(executed, undelivered_.front().batch - 1);
  while (!gaps_.empty() && gaps_.front().entry <= played) gaps_.pop_front();
}

// Which samples are reported depends on the hosts' pace, so each report has the earlier ones too.
// Nothing waits for those in a gap, so they do not count: note() has ended the refusals there.
void Schedule::hear_samples(const BacklogSample& latest) {
  const int64_t unheard = (latest.at - last_sample_.at) / kBacklogSamplePeriod;
  for (int64_t age = std::min(unheard, BacklogSample::kKept) - 1; age >= 0; --age) {
    const BacklogSample sample{latest.at - age * kBacklogSamplePeriod, latest.was_full(age)};
    const bool matters = std::exchange(last_sample_, sample).is_full || sample.is_full;
    const auto covers = [&](const Gap& gap) { return gap.from < sample.at && sample.at <= gap.to; };
    if (!matters || std::ranges::any_of(gaps_, covers)) continue;
    samples_[sample.at] = congestion_in(latest, age);
  }
}

// The batches after a late one get the same time, until the anchors have caught up with it.
void Schedule::on_late_median(VirtualTime anchor, VirtualTime time) {
  if (std::exchange(last_late_median_, time) == time) return;
  // To the guest, all that was delivered in a gap came at its end. Nor could the ladder stop these,
  // for in a pause it hears of them only afterwards, and of all at once.
  if (runs_between(anchor, time)) unseen_.emplace(anchor, Unseen{SlipKind::kLateMedian, time});
}

bool Schedule::runs_between(VirtualTime from, VirtualTime to) const {
  auto gap = std::ranges::upper_bound(gaps_, from, {}, &Gap::to);
  for (; from < to && gap != gaps_.end() && gap->from <= from; ++gap) from = gap->to;
  return from < to;
}

void Schedule::on_overflow(VirtualTime step) {
  unseen_.emplace(step, Unseen{SlipKind::kOverflow, step + kLongestLadderStep});
}

// A suspended guest cannot be charged, so whatever befalls it is noticed when it comes down.
void Schedule::on_tick(const Hosts& hosts, VirtualTime now) {
  if (!budget_.is_suspended(now)) notice_quorum(hosts.can_seal, now);
  if (!budget_.is_suspended(now)) notice_congestion(hosts.congestion, now);
}

// Inputs show the tick on which sealing stopped, and the one on which it resumed: two slips. The
// second covers a jump of the clock, and the wait for the first step.
void Schedule::notice_quorum(bool can_seal, VirtualTime now) {
  if (std::exchange(can_seal_, can_seal) == can_seal) return;
  if (std::exchange(has_sealed_, true) || now > resumption_paid_until_) {
    budget_.charge(now, SlipKind::kResumption);
  }
  if (!can_seal) return;
  budget_.trace_end(SlipKind::kResumption, now);
  outputs_.wait_for(now);
  jump_is_paid_ = true;
}

// Only a guest that is already slipping has a congestion, for on a high rung its hosts may rightly
// be far behind.
bool Schedule::begins_congestion(std::optional<Congestion> cause, VirtualTime now) const {
  return cause == Congestion::kLogFull || (cause && outputs_.is_behind(now));
}

// A congestion lasts a whole number of fixed steps.
void Schedule::notice_congestion(std::optional<Congestion> cause, VirtualTime now) {
  if (congested_ ? now < congested_->until : !begins_congestion(cause, now)) return;
  if (congested_ &&
      (congested_->cause != cause || now - congested_->charged_at >= timing_.slip_refill)) {
    budget_.trace_end(SlipKind::kCongestion, now);
    congested_.reset();
  }
  if (!cause) return;
  if (!congested_) {
    TERCET_PROBE("schedule: congested");
    budget_.charge(now, SlipKind::kCongestion, static_cast<uint8_t>(*cause));
    if (cause == Congestion::kCannotRun) budget_.halve_speed(now);
    congested_ = {.cause = *cause, .charged_at = now};
  }
  congested_->until = round_up(now + kLongestLadderStep, timing_.tick);
}

std::optional<VirtualTime> Schedule::next_tick(const Hosts& hosts, VirtualTime now) const {
  if (budget_.is_suspended(now)) return budget_.next_descent(now);
  if (hosts.can_seal != can_seal_) return now;
  if (congested_) return congested_->until;
  return begins_congestion(hosts.congestion, now) ? std::optional(now) : std::nullopt;
}

// Entries are sealed at the hosts' pace even while time is withheld, to carry decisions and
// checkpoints. So they give the guest no time at all, and it sees one jump, which is paid for.
void Schedule::stamp(Entry& entry) {
  entry.withholds = withholds_time(entry.anchor);
  const bool is_paid = std::exchange(jump_is_paid_, false) || withheld_ || entry.withholds;
  if (entry.skips && !is_paid) budget_.charge(entry.anchor, SlipKind::kClockJump);
  // It has waited for the hosts to load its module.
  if (!entry.upgrade.empty()) budget_.charge(entry.anchor, SlipKind::kUpgrade);
  entry.skips |= withheld_;
  entry.ladder = budget_.state(entry.anchor, slips());
}

// A guest makes nothing while it is given no time, so no step in a gap can be late.
VirtualTime Schedule::settled() const {
  VirtualTime time =
      std::min(next_activity_, undelivered_.empty() ? kNever : undelivered_.front().anchor);
  for (const Gap& gap : gaps_) {
    if (time < gap.from) return time;
    time = std::max(time, gap.to);
  }
  return withheld_ && time >= horizon_ ? kNever : time;
}

ReleaseGate::Watermarks Schedule::watermarks(VirtualTime oldest_held) const {
  return {settled(),
          std::min({oldest_held, samples_.empty() ? kNever : samples_.begin()->first - 1ns,
                    unseen_.empty() ? kNever : unseen_.begin()->first})};
}

VirtualTime Schedule::release_outputs(VirtualTime now, VirtualTime oldest_held) {
  VirtualTime due = outputs_.advance(now, watermarks(oldest_held));
  while (!unseen_.empty() && unseen_.begin()->first < due) {
    const auto [step, slip] = *unseen_.begin();
    unseen_.erase(unseen_.begin());
    budget_.charge(now, slip.kind);
    budget_.trace_end(slip.kind, slip.until, (slip.until - step) / timing_.tick);
    if (budget_.is_suspended(now)) due = step;
  }
  for (; !samples_.empty() && samples_.begin()->first <= due; samples_.erase(samples_.begin())) {
    backlog_ = samples_.begin()->second;
  }
  return due;
}

std::optional<VirtualTime> Schedule::next_release(VirtualTime now, VirtualTime oldest_held) const {
  return outputs_.next_try(now, watermarks(oldest_held));
}

std::optional<Congestion> Schedule::congestion(VirtualTime now) const {
  if (budget_.is_suspended(now)) return Congestion::kSuspended;
  if (congested_ && congested_->cause != Congestion::kLongPause) return congested_->cause;
  return backlog_;
}

bool Schedule::withholds_time(VirtualTime now) const {
  return budget_.is_suspended(now) || (congested_ && congested_->cause != Congestion::kLogFull);
}

}  // namespace tercet::protocol
