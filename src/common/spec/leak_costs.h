// What protocol::LeakMeter charges, what a debt does, and the bound that follows from those two.
//
// A debt is kept as the time that it takes to pay off, at 45 bits an hour. Costs are in half bits,
// so that all arithmetic is exact. journal/the-meter.md has the codes and rates that were tried.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "common/spec/ladder.h"

namespace tercet {

// What the gateway asks of a guest's seats. Each answer is how many have done it.
enum class LeakQuestion : uint8_t {
  kStep,        // Have they completed the step that is due?
  kSave,        // Have they logged the inputs whose 202s are due?
  kCongestion,  // Are they within a second of the log's end?
  kLoad,        // Can they run the requests that are admitted?
};
constexpr size_t kLeakQuestions = 4;

constexpr Duration kToPayOffHalfABit = 40s;
constexpr Duration time_to_pay_off(int bits) { return 2 * bits * kToPayOffHalfABit; }

// For an answer of one, if it is the so-manyth answer under three since that question's last
// charge: 3.5 + 1.5 floor(log2 n) bits.
constexpr int half_bits_for_position(uint64_t close_answers) {
  return 4 + 3 * static_cast<int>(std::bit_width(close_answers));
}
// For each further answer of one in a row. A long stall tells only on which rung it ended, so all
// of its later tries cost 4 bits together. A longer row begins again with a position.
inline constexpr std::array kHalfBitsForRepeats = {3, 2, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0};

// A guest that owes over so many bits waits as long as its last charged try needed, but within
// these limits. Only the last band matters to the bound. A late step costs about 12 bits, so the
// two before it are wider than that: a guest that 256 ms would suit must not be carried past them.
struct DebtBand {
  int bits = 0;
  Duration least_wait{};
  Duration most_wait{};
};
inline constexpr std::array<DebtBand, 9> kDebtBands = {{{32, 0ms, 8ms},
                                                        {37, 0ms, 16ms},
                                                        {41, 0ms, 32ms},
                                                        {45, 0ms, 64ms},
                                                        {49, 0ms, 128ms},
                                                        {54, 128ms, 256ms},
                                                        {60, 256ms, 256ms},
                                                        {75, 512ms, 512ms},
                                                        {90, 2048ms, 2048ms}}};
constexpr Duration kFreeLeakDebt = time_to_pay_off(kDebtBands.front().bits);
constexpr Duration kLeakDebtWithAWait =
    time_to_pay_off(std::ranges::upper_bound(kDebtBands, 0ns, {}, &DebtBand::least_wait)->bits);
// No host under 2 s late brings a guest near this. It only limits what a report is believed for.
constexpr Duration kMostLeakDebt = 2 * time_to_pay_off(kDebtBands.back().bits);

// The lowest rung of a guest with this debt, whose steps have `needed` so long from their start.
// What its deadline has over the default counts towards every least wait but the last.
Rung rung_for_leak_debt(const Timing& timing, Duration debt, Duration needed);

// The most that one host can tell a guest in a time t is `burst_bits + bits_per_second * t`, while
// three seats vote and that host is under 2 s late. See docs/schedule.md.
struct LeakBound {
  double burst_bits = 0;
  double bits_per_second = 0;

  TERCET_FIELDS(burst_bits, bits_per_second)
};
LeakBound leak_bound();

}  // namespace tercet
