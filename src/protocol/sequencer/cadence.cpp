#include "protocol/sequencer/cadence.h"

#include "protocol/core/median.h"

namespace tercet::protocol {
namespace {

// Fewer than this are sealed on even ticks only, so that a host of quiet guests sleeps through the
// odd ones. It is 3,200 a second at the usual tick.
constexpr size_t kWorthABatch = 16;

}  // namespace

Cadence::Choice Cadence::on_tick(RealTime tick, const Waiting& waiting) {
  last_ = choose(tick, waiting);
  // The offers last two ticks longer, since their renewal takes over one to arrive.
  if (last_ != Choice::kWait) renewed_until_ = tick + timing_.grace - timing_.tick;
  return last_;
}

Cadence::Choice Cadence::choose(RealTime tick, const Waiting& waiting) const {
  // Inputs that were put off on the last tick are not put off again.
  if (last_ != Choice::kSeal || !timing_.takes_offers()) return Choice::kSeal;
  const bool can_wait = tick.time_since_epoch() / timing_.tick % 2 == 1 &&
                        waiting.inputs < kWorthABatch && waiting.since >= tick - timing_.tick;
  if ((can_wait ? tick + timing_.tick : tick) > renewed_until_) return Choice::kRenewOffers;
  return can_wait ? Choice::kWait : Choice::kSeal;
}

}  // namespace tercet::protocol
