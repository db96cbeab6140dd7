#include "protocol/sequencer/deadline_meter.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

constexpr Slots kThreeSeats{0b0111};
constexpr Duration kTick = 5ms;
constexpr Duration kSilent = 1h;

uint64_t at(const SlipsByDeadline& slips, Duration deadline) {
  return slips.at(std::ranges::find(kTrialDeadlines, deadline) - kTrialDeadlines.begin());
}

class DeadlineMeters : public testing::Test {
 protected:
  void step(std::array<Duration, kSeats> took) {
    now += kTick;
    meter.add_step(++entry, now);
    for (Slot slot = 0; slot < kSeats; ++slot) {
      if (took[slot] != kSilent) meter.on_executed(slot, entry, now + took[slot]);
    }
    meter.count(kThreeSeats, now);
  }

  DeadlineMeter meter;
  VirtualTime now;
  Index entry = 0;
};

TEST_F(DeadlineMeters, OneHostsHiccupWouldBeASlipOnlyIfAnotherWereSilent) {
  step({1ms, 7ms, 25ms});
  EXPECT_EQ(at(meter.as_it_was(), 6ms), 1u);
  EXPECT_EQ(at(meter.as_it_was(), 7ms), 0u);
  EXPECT_EQ(at(meter.without(0), 20ms), 1u);
  EXPECT_EQ(at(meter.without(1), 20ms), 1u);
  EXPECT_EQ(at(meter.without(1), 30ms), 0u);
  EXPECT_EQ(meter.without(2), meter.as_it_was());
}

TEST_F(DeadlineMeters, OneStallIsOneSlip) {
  for (int stall = 0; stall < 2; ++stall) {
    for (Duration left = 90ms; left > 0ms; left -= kTick) step({left, left, left});
  }
  EXPECT_EQ(at(meter.as_it_was(), 10ms), 2u);
  EXPECT_EQ(at(meter.as_it_was(), 60ms), 2u);
  EXPECT_EQ(at(meter.as_it_was(), 100ms), 0u);
}

TEST_F(DeadlineMeters, AHostThatNeverAnswersHoldsUpTheCountOnlyForAWhile) {
  for (int steps = 0; steps < 1000; ++steps) step({1ms, 1ms, kSilent});
  EXPECT_EQ(meter.steps(), 600u);
  EXPECT_EQ(meter.as_it_was(), SlipsByDeadline{});
  EXPECT_EQ(at(meter.without(0), 200ms), 2u);
}

TEST_F(DeadlineMeters, AReportCompletesEveryEarlierStepOnce) {
  meter.add_step(1, now);
  meter.add_step(2, now + 50ms);
  for (Slot slot = 0; slot < kSeats; ++slot) {
    meter.on_executed(slot, 2, now + 51ms);
    meter.on_executed(slot, 2, now + 500ms);
  }
  meter.count(kThreeSeats, now + 500ms);
  EXPECT_EQ(at(meter.as_it_was(), 40ms), 1u);
  EXPECT_EQ(at(meter.as_it_was(), 60ms), 0u);
}

}  // namespace
}  // namespace tercet::protocol
