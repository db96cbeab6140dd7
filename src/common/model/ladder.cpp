#include "common/model/ladder.h"

#include <algorithm>
#include <cmath>

namespace tercet {
namespace {

// How many different slips can begin on one tick.
double count_kinds_of_slip(const Timing& timing) {
  const double rungs = top_rung(timing) + 1;
  const double doublings = std::log2(std::max(1.0, 1.0 * kLongestLadderStep / timing.tick));
  const double lengths = 2 + std::ceil(doublings) + timing.slip_refill / kLongestLadderStep;
  // Outputs slip by some length, onto some rung, with an overrun or without. Acknowledgements do
  // too. So does sealing that resumes: with a jump of the clock or without, or on one of a new
  // gateway's first ticks.
  const double with_a_rung = 3 + 2 + (kTicksToResume + 1);
  // A congestion has one of four causes, and a late median's grid is up to three times as fine.
  const double with_a_length = 4 + 3;
  // A lost quorum, a slow new gateway, a jump of the clock, an overflow and an upgrade.
  const double with_no_size = 5;
  return (with_a_rung * rungs + with_a_length) * lengths + with_no_size;
}

}  // namespace

Debt::Terms slip_terms(const Timing& timing) {
  return {
      .refill = timing.slip_refill, .allowed = timing.slip_burst, .top_level = top_rung(timing)};
}

uint32_t slips_left(const Timing& timing, Duration debt) {
  return std::max<int64_t>(0, timing.slip_burst - slip_terms(timing).owed(debt));
}

Rung rung_for(const Timing& timing, Duration debt) { return slip_terms(timing).level(debt); }

Duration deadline_on(const Timing& timing, Rung rung) { return timing.deadline * (1ll << rung); }

Duration grace_on(const Timing& timing, Rung rung) { return timing.grace * (1ll << rung); }

// The first rungs are for machines that are a little too slow for the deadline, which a slower
// guest would not help.
unsigned slowdown_on(Rung rung) { return rung == 0 ? 0 : (rung - 1) / 2; }

Rung top_rung(const Timing& timing) {
  Rung rung = 1;
  while (deadline_on(timing, rung) < timing.slip_refill) ++rung;
  return rung;
}

// There are at most (e (T + n) K / n)^n histories of up to n slips, of K kinds, in T ticks. The
// logarithm of that is concave in n and T, so it lies under its tangent at the budget's own rate.
LeakBound leak_bound(const Timing& timing) {
  const double ticks_a_slip = 1.0 * timing.slip_refill / timing.tick;
  const double bits_a_slip = std::log2(M_E * (ticks_a_slip + 1) * count_kinds_of_slip(timing));
  const double burst = timing.slip_burst + top_rung(timing);
  return {burst * bits_a_slip, bits_a_slip / to_seconds(timing.slip_refill)};
}

double leak_at(const Timing& timing, double slips_per_second) {
  if (slips_per_second <= 0) return 0;
  const double ticks_a_slip = 1 / slips_per_second / to_seconds(timing.tick);
  return slips_per_second * std::log2(M_E * (ticks_a_slip + 1) * count_kinds_of_slip(timing));
}

}  // namespace tercet
