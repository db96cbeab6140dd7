#include "gateway/core/egress.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

constexpr VirtualTime kNever = VirtualTime::max();
constexpr Duration kReadingPatience = 2ms;
// The loop reads for as long in so many turns. A stall uses up the time, but not these.
constexpr unsigned kReadingTurns = 8;

size_t weight_of(const Output& output) { return sizeof(Output) + output.payload.size(); }

}  // namespace

Egress::Egress(const GuestSpec& spec, Loop& loop, protocol::Sequencer& sequencer,
               const PendingRequests& pending, Handler handler)
    : tick_(spec.timing.tick),
      phase_(spec.timing.deadline % tick_),
      deadline_(spec.timing.deadline),
      places_(spec),
      loop_(loop),
      sequencer_(sequencer),
      pending_(pending),
      handler_(std::move(handler)),
      timer_(loop.make_timer([this] { on_timer(); })),
      call_timer_(loop.make_punctual_timer([this] { release_calls(); })) {}

// How much is held at any moment depends on when copies come, so an overflow is a slip. It takes
// whole steps, for a fixed time, so that it tells nothing but the first of them.
void Egress::overflow_at(VirtualTime step) {
  sequencer_.schedule()->on_overflow(step);
  overflows_until_ = step + kLongestLadderStep;
  const auto first = std::ranges::lower_bound(held_, step, {}, &Output::at);
  std::vector<Output> recent(first, held_.end());
  held_.erase(first, held_.end());
  for (Output& output : recent) {
    held_bytes_ -= weight_of(output);
    keep(std::move(output));
  }
}

// Nothing is late for a judging that the gateway has yet to get round to. Nor would its date be
// true: what lay unread bears that of the last frame behind it.
void Egress::hold(Output output) {
  const VirtualTime came = tick_at(loop_.received_at());
  sequencer_.schedule()->on_voted(output.at,
                                  std::min(came, timer_set_for_.value_or(kNever) - tick_));
  if (output.at >= overflows_until_ && held_bytes_ + weight_of(output) > kMaxHeldBytes) {
    overflow_at(round_down(output.at, tick_));
  }
  keep(std::move(output));
}

// A guest can have only so many calls open, so those need no bound here.
void Egress::keep(Output output) {
  if (output.at < overflows_until_) {
    if (output.kind == OutputKind::kLog) return;
    if (output.kind == OutputKind::kReply) output.payload = {};
  }
  held_bytes_ += weight_of(output);
  const bool in_order = held_.empty() || held_.back().at <= output.at;
  const auto place =
      in_order ? held_.end() : std::ranges::upper_bound(held_, output.at, {}, &Output::at);
  held_.insert(place, std::move(output));
}

// The deadline is the hosts' time. A gateway that has used up much of it gives that back, or its
// own lack of CPU would be charged to its guests as slips. No host has a say in how much.
void Egress::on_sent(RealTime tick, RealTime now) {
  const Duration excess = now - tick - deadline_ / 3;
  if (excess <= 0ns) return;
  const VirtualTime step = sequencer_.clock().anchor(tick);
  while (!postponed_.empty() && postponed_.begin()->second < tick - tick_) {
    postponed_.erase(postponed_.begin());
  }
  postponed_.emplace(step + deadline_ - phase_,
                     sequencer_.clock().real_time(step + deadline_) + excess);
}

// A tick is judged no sooner than those before it.
RealTime Egress::instant_of(VirtualTime tick) const {
  const RealTime usual = sequencer_.clock().real_time(tick + phase_);
  const auto later = postponed_.upper_bound(tick);
  return later == postponed_.begin() ? usual : std::max(usual, std::prev(later)->second);
}

VirtualTime Egress::tick_at(RealTime now) const {
  const VirtualTime usual = round_down(sequencer_.clock().virtual_time(now) - phase_, tick_);
  for (const auto& [tick, instant] : postponed_) {
    if (now < instant) return std::min(usual, tick - tick_);
  }
  return usual;
}

VirtualTime Egress::oldest_held() const { return held_.empty() ? kNever : held_.front().at; }

protocol::ReleaseGate::Watermarks Egress::acknowledgements() const {
  return {
      .settled = pending_.first_to_acknowledge_after(sequencer_.commit_index()).value_or(kNever),
      .oldest_held = pending_.first_to_acknowledge_after(0).value_or(kNever)};
}

void Egress::set_timer() {
  protocol::Schedule& schedule = *sequencer_.schedule();
  if (!schedule.has_sealed()) return;
  const VirtualTime now = tick_at(loop_.now());
  const VirtualTime next =
      std::min(schedule.next_release(now, oldest_held()).value_or(kNever),
               schedule.acknowledgements().next_try(now, acknowledgements()).value_or(kNever));
  if (next == kNever) return;
  // What is overdue waits for a tick too, or its release would show when it came.
  const VirtualTime tick = std::max(next, now + tick_);
  if (tick >= timer_set_for_.value_or(kNever)) return;
  timer_set_for_ = tick;
  timer_->set(instant_of(tick));
}

// When sealing resumes, the gate is first tried on that very tick. A deadline of whole ticks is
// judged at about the moment of sealing, and it must not matter which of the two came first.
void Egress::on_tick(RealTime now) {
  protocol::Schedule& schedule = *sequencer_.schedule();
  const VirtualTime tick = tick_at(now);
  if (tick != sequencer_.clock().anchor(now) || !schedule.has_sealed() ||
      schedule.next_release(tick, oldest_held()) != tick) {
    return;
  }
  timer_set_for_ = tick;
  timer_->set(now);
}

// A copy that has reached this machine is in time, however late the gateway is in reading it.
std::optional<VirtualTime> Egress::tick_to_judge(RealTime now) {
  const VirtualTime latest = tick_at(now);
  if (loop_.has_read_until(instant_of(latest))) return latest;
  if (!reading_) reading_ = {latest, now + kReadingPatience};
  const bool gives_up = ++reading_->turns > kReadingTurns && now >= reading_->until;
  if (gives_up || loop_.has_read_until(instant_of(reading_->tick))) return reading_->tick;
  return std::nullopt;
}

void Egress::on_timer() {
  const RealTime real_now = loop_.now();
  const std::optional<VirtualTime> tick = tick_to_judge(real_now);
  if (!tick) return timer_->set(real_now + 1us);
  reading_.reset();
  timer_set_for_.reset();
  protocol::Schedule& schedule = *sequencer_.schedule();
  const VirtualTime now = *tick;
  const RealTime leave_at = instant_of(now) + places_.at(now);

  const VirtualTime due = schedule.release_outputs(now, oldest_held());
  while (oldest_held() < due) {
    Output output = std::move(held_.front());
    held_.pop_front();
    held_bytes_ -= weight_of(output);
    if (output.kind == OutputKind::kCall) {
      calls_.emplace_back(leave_at, std::move(output));
    } else {
      handler_.release(output, leave_at);
    }
  }
  if (!calls_.empty()) call_timer_->set(calls_.front().first);
  handler_.acknowledge_before(schedule.acknowledgements().advance(now, acknowledgements()),
                              leave_at);
  handler_.on_done();
}

void Egress::release_calls() {
  for (; !calls_.empty() && calls_.front().first <= loop_.now(); calls_.pop_front()) {
    handler_.release(calls_.front().second, calls_.front().first);
  }
  if (!calls_.empty()) call_timer_->set(calls_.front().first);
  handler_.on_done();
}

}  // namespace tercet::gateway
