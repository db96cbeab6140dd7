#include "protocol/meters/deadline_meter.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

constexpr Slots kThreeSeats{0b0111};
constexpr Duration kTick = 5ms;
constexpr Duration kDeadline = 12ms;
constexpr Duration kSilent = 1h;

uint64_t slips_at(const SlipsByDeadline& slips, Duration deadline) {
  return slips.at(std::ranges::find(kTrialDeadlines, deadline) - kTrialDeadlines.begin());
}

class DeadlineMeters : public testing::Test {
 protected:
  void step(std::array<Duration, kSeats> took) {
    now += kTick;
    meter.add_step(++entry, now);
    for (Slot slot = 0; slot < kSeats; ++slot) {
      if (took[slot] != kSilent) meter.on_progress(slot, entry, {}, now + took[slot]);
    }
    meter.count(kThreeSeats, kDeadline, now);
  }

  DeadlineMeter meter{{.tick = kTick}};
  VirtualTime now;
  Index entry = 0;
};

TEST_F(DeadlineMeters, OneHostsHiccupWouldBeASlipOnlyIfAnotherWereSilent) {
  step({1ms, 7ms, 25ms});
  EXPECT_EQ(slips_at(meter.as_it_was(), 6ms), 1u);
  EXPECT_EQ(slips_at(meter.as_it_was(), 7ms), 0u);
  EXPECT_EQ(slips_at(meter.without(0), 21ms), 1u);
  EXPECT_EQ(slips_at(meter.without(1), 21ms), 1u);
  EXPECT_EQ(slips_at(meter.without(1), 25ms), 0u);
  EXPECT_EQ(meter.without(2), meter.as_it_was());
}

TEST_F(DeadlineMeters, OneStallIsOneSlip) {
  for (int stall = 0; stall < 2; ++stall) {
    for (Duration left = 90ms; left > 0ms; left -= kTick) step({left, left, left});
  }
  EXPECT_EQ(slips_at(meter.as_it_was(), 10ms), 2u);
  EXPECT_EQ(slips_at(meter.as_it_was(), 60ms), 2u);
  EXPECT_EQ(slips_at(meter.as_it_was(), 100ms), 0u);
}

TEST_F(DeadlineMeters, AHostThatNeverAnswersHoldsUpTheCountOnlyForAWhile) {
  for (int steps = 0; steps < 1000; ++steps) step({1ms, 1ms, kSilent});
  EXPECT_EQ(meter.steps(), 600u);
  EXPECT_EQ(meter.as_it_was(), SlipsByDeadline{});
  EXPECT_EQ(slips_at(meter.without(0), 200ms), 2u);
}

TEST_F(DeadlineMeters, AReportCompletesEveryEarlierStepOnce) {
  meter.add_step(1, now);
  meter.add_step(2, now + 50ms);
  for (Slot slot = 0; slot < kSeats; ++slot) {
    meter.on_progress(slot, 2, {}, now + 51ms);
    meter.on_progress(slot, 2, {}, now + 500ms);
  }
  meter.count(kThreeSeats, kDeadline, now + 500ms);
  EXPECT_EQ(slips_at(meter.as_it_was(), 45ms), 1u);
  EXPECT_EQ(slips_at(meter.as_it_was(), 60ms), 0u);
}

TEST_F(DeadlineMeters, AStepIsCompleteOnceItsHeadIs) {
  meter.add_step(1, now);
  for (Slot slot = 0; slot < kSeats; ++slot) {
    meter.on_progress(slot, 0, now + kTick / 4 - 1ns, now + 2ms);
    meter.on_progress(slot, 0, now + kTick / 4, now + 4ms);
  }
  meter.count(kThreeSeats, kDeadline, now + 4ms);
  EXPECT_EQ(slips_at(meter.as_it_was(), 3ms), 1u);
  EXPECT_EQ(slips_at(meter.as_it_was(), 4ms), 0u);
}

TEST_F(DeadlineMeters, TheDeadlineNeededReachesThreeTimesAsFarAsTheSlowestHundredth) {
  for (const Duration second : {90ms, 9ms, 80ms}) step({1ms, second, 100ms});
  EXPECT_EQ(meter.deadline_needed(now), 0ns);
  for (int steps = 3; steps < 256; ++steps) step({1ms, 2ms, 100ms});
  EXPECT_EQ(meter.deadline_needed(now), 2ms + 3 * 7ms);
  EXPECT_EQ(meter.deadline_needed(now + 5min), 0ns);
}

TEST_F(DeadlineMeters, TheTimeThatALargeEntryIsGivenIsNoPartOfTheDeadline) {
  for (int steps = 0; steps < 10; ++steps, now += 1s) {
    meter.add_step(++entry, now, (1024 + 64) << 10);
    for (Slot slot = 0; slot < kSeats; ++slot) meter.on_progress(slot, entry, {}, now + 19ms);
    meter.count(kThreeSeats, kDeadline, now + 19ms);
  }
  EXPECT_EQ(slips_at(meter.as_it_was(), 10ms), 10u);
  EXPECT_EQ(slips_at(meter.as_it_was(), 12ms), 0u);
  EXPECT_EQ(meter.deadline_needed(now), 0ns);
}

TEST_F(DeadlineMeters, ASlowButSteadyPathNeedsLittleRoomAndAQuietGuestSaysSo) {
  for (int steps = 0; steps < 10; ++steps) step({1ms, steps == 3 ? 21ms : 20ms, 100ms});
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(meter.deadline_needed(now + 4min)), 26ms);
}

TEST_F(DeadlineMeters, ASeatIsLateIfItAloneMissesOverATenthOfAMinutesSteps) {
  const auto pass_a_minute = [&](int one_in, Duration second) {
    for (int steps = 0; steps < 1min / kTick; ++steps) {
      steps % one_in == 0 ? step({1ms, second, 20ms}) : step({1ms, 2ms, 3ms});
    }
    return meter.is_late(2, now);
  };
  EXPECT_FALSE(pass_a_minute(11, 2ms));
  EXPECT_FALSE(pass_a_minute(2, 19ms)) << "a second seat was late too";
  EXPECT_TRUE(pass_a_minute(9, 2ms));
  EXPECT_FALSE(meter.is_late(1, now));
  meter.forget(2);
  EXPECT_FALSE(meter.is_late(2, now));
}

TEST_F(DeadlineMeters, ASeatWhoseStallsHaveCeasedIsNotLate) {
  for (int steps = 0; steps < 20s / kTick; ++steps) step({1ms, 2ms, steps % 2 == 0 ? 100ms : 3ms});
  for (int steps = 0; steps < 41s / kTick; ++steps) step({1ms, 2ms, 3ms});
  EXPECT_FALSE(meter.is_late(2, now));
  step({1ms, 2ms, 100ms});
  EXPECT_TRUE(meter.is_late(2, now)) << "they have begun again";
}

TEST_F(DeadlineMeters, NoSeatIsLateIfTheyTakeTurns) {
  for (int steps = 0; steps < 2min / kTick; ++steps) {
    steps % 3 == 0 ? step({1ms, 20ms, 1ms}) : step({1ms, 1ms, 20ms});
  }
  for (Slot slot = 0; slot < kSeats; ++slot) EXPECT_FALSE(meter.is_late(slot, now));
}

TEST_F(DeadlineMeters, NoSeatIsLateIfItsPeersAreNearlyAsSlow) {
  for (int steps = 0; steps < 2min / kTick; ++steps) step({11ms, 11ms, 13ms});
  EXPECT_FALSE(meter.is_late(2, now));
}

}  // namespace
}  // namespace tercet::protocol
