#include "common/spec/leak_costs.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace tercet {
namespace {

// Positions go up to 2 to this power, which is a year of ticks of 8 ms.
constexpr int kPositionBits = 32;

// By cost in half bits, in how many ways a host can bring about one row of charges. It chooses the
// answer that is charged, the row's length, and how many other answers were close, which shows in
// the debt.
std::vector<double> count_rows(int most_half_bits) {
  std::vector<double> rows(most_half_bits + 1);
  for (int level = 0; level < kPositionBits; ++level) {
    const uint64_t positions = (uint64_t{2} << level) - 1;
    int cost = half_bits_for_position(positions);
    for (size_t repeats = 0; cost <= most_half_bits; cost += kHalfBitsForRepeats.at(repeats++)) {
      rows[cost] += static_cast<double>(positions);
      if (repeats == kHalfBitsForRepeats.size()) break;
    }
  }
  return rows;
}

// log2 of the number of lists of charges, one list for each question, that cost at most so much.
double bits_told_for(int half_bits) {
  const std::vector<double> rows = count_rows(half_bits);
  std::vector<double> lists(half_bits + 1);
  lists[0] = 1;
  for (size_t question = 0; question < kLeakQuestions; ++question) {
    for (int cost = 1; cost <= half_bits; ++cost) {
      for (int last = 1; last <= cost; ++last) lists[cost] += rows[last] * lists[cost - last];
    }
  }
  return std::log2(std::accumulate(lists.begin(), lists.end(), 0.0));
}

// In the last of kDebtBands, no host that is under 2 s late can be charged. The row that
// takes a guest there may be at any tick of an hour, and of any length.
LeakBound count_bound() {
  constexpr int kAtOnce = 2 * kDebtBands.back().bits;
  constexpr int kInAnHour = 1h / kToPayOffHalfABit;
  const double last_row =
      std::log2(1.0 * (1h / Timing{}.tick) * (kHalfBitsForRepeats.size() + 1) * kLeakQuestions);
  const double at_once = bits_told_for(kAtOnce);
  const double in_an_hour = bits_told_for(kAtOnce + kInAnHour) - at_once;
  return {at_once + last_row, in_an_hour / to_seconds(1h)};
}

}  // namespace

Rung rung_for_leak_debt(const Timing& timing, Duration debt, Duration needed) {
  if (debt <= kFreeLeakDebt) return 0;
  const auto band = std::find_if(kDebtBands.rbegin(), kDebtBands.rend(), [&](const DebtBand& each) {
    return debt > time_to_pay_off(each.bits);
  });
  if (band == kDebtBands.rbegin()) return top_rung(timing);
  const Duration least = band->least_wait - std::max(0ns, timing.deadline - Timing{}.deadline);
  const Duration wait = std::clamp(needed - timing.deadline, least, band->most_wait);
  return rung_of_at_least(timing, wait);
}

LeakBound leak_bound() {
  static const LeakBound bound = count_bound();
  return bound;
}

}  // namespace tercet
