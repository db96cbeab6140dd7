#include "gateway/core/egress.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

constexpr VirtualTime kNever = VirtualTime::max();

size_t weight_of(const Output& output) { return sizeof(Output) + output.payload.size(); }

}  // namespace

Egress::Egress(const GuestSpec& spec, Loop& loop, protocol::Sequencer& sequencer,
               const PendingRequests& pending, Handler handler)
    : tick_(spec.timing.tick),
      phase_(spec.timing.deadline % tick_),
      places_(spec),
      loop_(loop),
      sequencer_(sequencer),
      pending_(pending),
      handler_(std::move(handler)),
      timer_(loop.make_punctual_timer([this] { on_timer(); })) {}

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

void Egress::hold(Output output) {
  sequencer_.schedule()->on_voted(output.at, tick_at(loop_.now()));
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

VirtualTime Egress::tick_at(RealTime now) {
  const VirtualTime time = sequencer_.clock().virtual_time(now) - phase_;
  const VirtualTime step = round_down(time, tick_);
  return time - step >= places_.width() || time - step >= places_.at(step) ? step : step - tick_;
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
  timer_->set(sequencer_.clock().real_time(tick + phase_ + places_.at(tick)));
}

void Egress::on_timer() {
  timer_set_for_.reset();
  protocol::Schedule& schedule = *sequencer_.schedule();
  const VirtualTime now = tick_at(loop_.now());

  const VirtualTime due = schedule.release_outputs(now, oldest_held());
  while (oldest_held() < due) {
    const Output output = std::move(held_.front());
    held_.pop_front();
    held_bytes_ -= weight_of(output);
    handler_.release(output);
  }
  handler_.acknowledge_before(schedule.acknowledgements().advance(now, acknowledgements()));
  handler_.on_done();
}

}  // namespace tercet::gateway
