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

class Stragglers : public DeadlineMeters {
 protected:
  using Straggle = DeadlineMeter::Straggle;

  void heavy_step(std::array<Duration, kSeats> took) {
    for (Slot slot = 0; slot < kSeats; ++slot) meter.on_strain(slot, now + kTick);
    step(took);
    now += 1s;
  }
  // Only the seat in slot 1 is on time.
  std::optional<Straggle> slip(Load load) {
    now += 1s;
    meter.add_step(++entry, now, load == Load::kLargeEntry ? 1 << 20 : 25'000);
    if (load == Load::kComputation) meter.on_strain(1, now);
    meter.on_progress(1, entry, {}, now + 5ms);
    const auto blamed = meter.on_late_step(kThreeSeats, now + 15ms);
    for (const Slot slot : {0, 2}) meter.on_progress(slot, entry, {}, now + 15ms);
    meter.count(kThreeSeats, kDeadline, now + 15ms);
    now += 1s;
    return blamed;
  }
};

TEST_F(Stragglers, TheSeatThatTrailsInLoadedStepsIsBlamedHoweverManyOthersThereAre) {
  for (int steps = 0; steps < 2; ++steps) heavy_step({5ms, 5ms, 15ms});
  for (int steps = 0; steps < 1000; ++steps) step({1ms, 5ms, 1ms});
  for (int steps = 0; steps < 1000; ++steps) heavy_step({steps % 2 ? 9ms : 1ms, 5ms, 5ms});
  EXPECT_EQ(slip(Load::kComputation), (Straggle{Load::kComputation, Blame::kFirst}));
  EXPECT_EQ(slip(Load::kLargeEntry), (Straggle{Load::kLargeEntry, Blame::kAgain}));
  EXPECT_TRUE(meter.is_straggler(2, now));
  EXPECT_FALSE(meter.is_straggler(0, now));
  meter.forget(2);
  EXPECT_FALSE(meter.is_straggler(2, now));
  EXPECT_FALSE(slip(Load::kComputation));
}

TEST_F(Stragglers, AStepThatIsLateOnAllSeatsCountsOnlyAgainstOneThatIsMuchSlower) {
  heavy_step({707ms, 700ms, 707ms});
  EXPECT_FALSE(slip(Load::kLargeEntry));
  meter.forget(1);
  heavy_step({700ms, 700ms, 770ms});
  EXPECT_TRUE(slip(Load::kLargeEntry));
}

TEST_F(Stragglers, NoSeatIsBlamedForALightStep) {
  for (int steps = 0; steps < 10; ++steps) heavy_step({5ms, 5ms, 15ms});
  EXPECT_FALSE(slip(Load::kLight));
}

TEST_F(Stragglers, ALightStepHasTheLoadOfOneThatASeatIsStillBusyWith) {
  for (int steps = 0; steps < 10; ++steps) heavy_step({5ms, 5ms, 15ms});
  heavy_step({5ms, 5ms, kSilent});
  EXPECT_EQ(slip(Load::kLight), (Straggle{Load::kComputation, Blame::kFirst}));
  EXPECT_FALSE(slip(Load::kLight)) << "it has caught up";
}

TEST_F(Stragglers, AStallIsOneRaceLostHoweverManyStepsItTakesToWorkOff) {
  for (int steps = 0; steps < 3; ++steps) heavy_step({5ms, 15ms, 5ms});
  for (Duration left = 100ms; left > 5ms; left -= 2ms) {
    meter.on_strain(0, now + kTick);
    step({5ms, 5ms, left});
  }
  EXPECT_FALSE(slip(Load::kComputation));
}

TEST_F(Stragglers, NoSeatIsBlamedIfTheyTakeTurnsToBeLate) {
  for (int steps = 0; steps < 10; ++steps) {
    heavy_step({15ms, 5ms, 5ms});
    heavy_step({5ms, 15ms, 5ms});
    heavy_step({5ms, 5ms, 15ms});
  }
  EXPECT_FALSE(slip(Load::kComputation));
}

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

}  // namespace
}  // namespace tercet::protocol
