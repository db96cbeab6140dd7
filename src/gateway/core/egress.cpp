#include "gateway/core/egress.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

constexpr VirtualTime kNever = VirtualTime::max();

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

void Egress::hold(Output output) {
  // How much is held at any moment depends on when copies come, so what it causes is a slip.
  if (output.kind == OutputKind::kReply && held_bytes_ + output.payload.size() > kMaxHeldBytes) {
    output.payload = {};
    if (!std::exchange(overflowing_, true)) {
      sequencer_.schedule()->budget().charge(tick_at(loop_.now()), SlipKind::kOverflow);
    }
  }
  held_bytes_ += output.payload.size();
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
  if (!sequencer_.has_sealed()) return;
  protocol::Schedule& schedule = *sequencer_.schedule();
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
    held_bytes_ -= output.payload.size();
    overflowing_ = false;
    handler_.release(output);
  }
  handler_.acknowledge_before(schedule.acknowledgements().advance(now, acknowledgements()));
  handler_.on_done();
}

}  // namespace tercet::gateway
