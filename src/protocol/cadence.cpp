#include "protocol/cadence.h"

#include <algorithm>

#include "protocol/median.h"

namespace tercet::protocol {
namespace {

constexpr int kTurnsPerWindow = 20;
// Inputs per second. They are apart, so that a steady guest keeps its cadence.
constexpr double kBecomesBusy = 3000;
constexpr double kBecomesQuiet = 2000;

}  // namespace

Cadence::Cadence(const Timing& timing)
    : tick_(timing.tick),
      quiet_tick_(timing.rule == TimingRule::kAnchored
                      ? std::max<int64_t>(1, timing.quiet_tick / tick_) * tick_
                      : tick_),
      delay_(anchor_delay(timing)),
      quiet_delay_(round_up(RealTime(delay_ + quiet_tick_), quiet_tick_).time_since_epoch() -
                   tick_) {}

void Cadence::advance(RealTime now) {
  now_ = now;
  const Duration length = kTurnsPerWindow * quiet_tick_;
  if (now >= window_ && now < window_ + length) return;

  const RealTime window = round_down(now, length);
  const double rate = window == window_ + length ? inputs_ / to_seconds(length) : 0;
  const bool busy = rate >= (busy_ ? kBecomesQuiet : kBecomesBusy);
  first_turn_ = busy && !busy_ ? window + quiet_delay_ - delay_ : RealTime::min();
  busy_ = busy;
  window_ = window;
  inputs_ = 0;
}

RealTime Cadence::last_turn() const {
  return now_ < first_turn_ ? window_ - quiet_tick_ : round_down(now_, period());
}

RealTime Cadence::first_turn_from(RealTime time) const {
  return std::max(first_turn_, round_up(time, period()));
}

RealTime Cadence::anchor() const {
  const RealTime tick = round_down(now_, tick_);
  return (tick < first_turn_ ? first_turn_ - tick_ : tick) + delay();
}

}  // namespace tercet::protocol
