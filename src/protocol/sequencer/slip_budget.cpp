#include "protocol/sequencer/slip_budget.h"

#include <algorithm>

#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

// A slip that this rung would not have prevented is an outage, and no reason to climb.
constexpr Rung kHighestHiccupRung = 4;
// A guest's start, which touches all of its memory for the first time, may overrun.
constexpr int64_t kOverrunsAllowed = 2;
constexpr unsigned kMostHalvings = 10;

// They are paid off more slowly than slips, so that the budget refills even while they go on.
Debt::Terms hiccup_terms(const Timing& timing) {
  return {.refill = timing.slip_refill * 3 / 2,
          .allowed = timing.slip_burst / 8,
          .top_level = std::min(kHighestHiccupRung, top_rung(timing) - 1)};
}

}  // namespace

SlipBudget::SlipBudget(const Timing& timing, VirtualTime paid_at, const Tracer* tracer)
    : tick_(timing.tick),
      longest_hiccup_(deadline_on(timing, hiccup_terms(timing).top_level)),
      all_(slip_terms(timing), paid_at),
      hiccups_(hiccup_terms(timing)),
      overruns_({timing.slip_refill, kOverrunsAllowed, kMostHalvings}),
      tracer_(tracer) {}

void SlipBudget::charge(VirtualTime now, SlipKind kind, uint8_t cause) {
  now = round_down(now, tick_);
  all_.charge(now);
  ++slips_;
  ++by_kind_[static_cast<size_t>(kind)];
  if (tracer_) tracer_->trace(trace::Slipped{kind, now, cause});
}

void SlipBudget::note_late_step(Duration waited, bool overran, VirtualTime now) {
  if (waited <= longest_hiccup_) hiccups_.charge(now);
  if (!overran) return;
  TERCET_PROBE("budget: an overrun");
  overruns_.charge(now);
}

void SlipBudget::owe_at_least(const LadderState& logged) {
  all_.owe_at_least(logged.paid_at);
  hiccups_.owe_at_least(logged.hiccups_paid_at);
  overruns_.owe_at_least(logged.overruns_paid_at);
}

LadderState SlipBudget::state(VirtualTime now, uint64_t slips) const {
  return {all_.paid_at(), rung(now), slips, hiccups_.paid_at(), overruns_.paid_at()};
}

unsigned SlipBudget::speed_halvings(VirtualTime now) const {
  return std::min(rate_halvings(now) + overruns_.level(now), kMostHalvings);
}

}  // namespace tercet::protocol
