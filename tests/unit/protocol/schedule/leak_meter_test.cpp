#include "protocol/schedule/leak_meter.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/times.h"

namespace tercet::protocol {
namespace {

using enum LeakQuestion;

double cost_of_a_row(int position, int length = 1) {
  LeakMeter meter({});
  for (int before = 1; before < position; ++before)
    meter.on_answer(kStep, before % 2 == 0 ? 0 : 2, {});
  meter.on_answer(kStep, 3, {});
  meter.on_answer(kSave, 2, {});
  for (; length > 0; --length) meter.on_answer(kStep, 1, {});
  return meter.count({}).bits();
}

TEST(LeakMeter, ChargesAnAnswerOfOneByItsPositionAmongTheCloseOnes) {
  EXPECT_EQ(cost_of_a_row(1), 3.5);
  EXPECT_EQ(cost_of_a_row(3), 5);
  EXPECT_EQ(cost_of_a_row(100), 12.5);
}

TEST(LeakMeter, ChargesTheLongestStallOnlyFourBitsMore) { EXPECT_EQ(cost_of_a_row(1, 13), 7.5); }

// Kraft's inequality, at the bound's rate. Otherwise a sender could tell more than is published.
TEST(LeakBound, AllowsForAllThatTheMetersPricesLetThrough) {
  const double told_per_bit = leak_bound().bits_per_second * to_seconds(time_to_pay_off(1));
  double sum = 0;
  for (int position = 1; position <= 4096; position *= 2) {
    for (int length = 1; length <= 13; ++length) {
      sum += (2 * position - 1) * std::exp2(-told_per_bit * cost_of_a_row(position, length));
    }
  }
  EXPECT_LT(sum, 1);
}

TEST(LeakBound, IsUnder170BitsInTheFirstHour) {
  EXPECT_LE(leak_bound().burst_bits + 3600 * leak_bound().bits_per_second, 170);
}

TEST(LeakMeter, PaysOffABitIn80Seconds) {
  LeakMeter meter({});
  for (int tries = 0; tries < 3; ++tries) meter.on_answer(kStep, 1, at(1h));
  EXPECT_EQ(meter.count(at(1h)).bits_owed(), 6);
  EXPECT_EQ(meter.count(at(1h + 80s)).bits_owed(), 5);
  EXPECT_EQ(meter.count(at(2h)).bits_owed(), 0);
  EXPECT_EQ(meter.count(at(2h)).bits(), 6);
}

TEST(LeakMeter, ComesDownFromTheTopRungByTheDebtAlone) {
  const Timing timing;
  LeakMeter meter(timing);
  meter.on_try(kStep, 1, {}, rung_within(timing, 512ms));
  meter.owe_at_least(at(time_to_pay_off(kDebtBands.back().bits + 1)));
  VirtualTime now;
  for (const int wait_ms : {2048, 512, 256, 256, 128, 64, 32, 16, 8}) {
    const VirtualTime until = meter.keeps_rung_until(now);
    EXPECT_EQ(wait_on(timing, meter.rung(now)), wait_ms * 1ms);
    EXPECT_EQ(wait_on(timing, meter.rung(until - timing.tick)), wait_ms * 1ms);
    now = until;
  }
  EXPECT_EQ(meter.rung(now), 0u);
}

TEST(LeakMeter, WaitsOnlyAsLongAsItsLastChargedTryNeeded) {
  LeakMeter meter({});
  meter.owe_at_least(at(time_to_pay_off(48)));
  EXPECT_EQ(meter.rung({}), 0u);
  meter.on_try(kStep, 1, {}, 1);
  meter.on_try(kStep, 0, {}, 4);
  EXPECT_EQ(wait_on({}, meter.rung({})), 16ms);
  meter.set_deadline(21ms);
  EXPECT_EQ(wait_on({}, meter.rung({})), 8ms);
}

TEST(LeakMeter, NoShortSlipAfterAHundredCloseAnswersTakesAGuestFrom256MsToSeconds) {
  const Timing timing;
  for (int bits = 0; bits <= kDebtBands.back().bits; ++bits) {
    LeakMeter meter(timing);
    meter.owe_at_least(at(time_to_pay_off(bits)));
    if (wait_on(timing, meter.rung({})) > 256ms) continue;
    for (int close = 0; close < 100; ++close) meter.on_try(kStep, 2, {}, meter.rung({}));
    for (int tries = 0; tries < 3; ++tries) meter.on_try(kStep, 1, {}, meter.rung({}));
    EXPECT_LE(wait_on(timing, meter.rung({})), 512ms) << bits;
  }
}

TEST(LeakMeter, CountsALongDeadlineTowardsItsWaitButNotOnTheTopRung) {
  EXPECT_EQ(rung_for_leak_debt({}, time_to_pay_off(61), 0ms), rung_within({}, 256ms));
  EXPECT_EQ(rung_for_leak_debt({.deadline = 1s}, time_to_pay_off(61), 0ms), 0u);
  EXPECT_EQ(rung_for_leak_debt({.deadline = 3s}, kMostLeakDebt, 0ms), top_rung({}));
}

}  // namespace
}  // namespace tercet::protocol
