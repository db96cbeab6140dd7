#include "protocol/sequencer/schedule.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

constexpr VirtualTime at(Duration time) { return VirtualTime(time); }
constexpr VirtualTime kNever = VirtualTime::max();

TEST(SlipBudget, ClimbsOnlyBeyondItsBurstAndComesDownByTheTimetable) {
  SlipBudget budget({.slip_burst = 2, .slip_refill = 10s}, {});
  for (const Rung rung : {0, 0, 1, 2}) {
    budget.charge(at(1s));
    EXPECT_EQ(budget.rung(at(1s)), rung);
  }
  EXPECT_EQ(budget.next_descent(at(1s)), at(11s));
  EXPECT_EQ(budget.rung(at(11s) - 1ns), 2u);
  EXPECT_EQ(budget.rung(at(11s)), 1u);
  EXPECT_EQ(budget.rung(at(21s)), 0u);
  EXPECT_EQ(budget.next_descent(at(21s)), std::nullopt);
}

TEST(SlipBudget, SavesUpNoMoreThanItsBurst) {
  SlipBudget budget({.slip_burst = 1}, {});
  for (int slip = 0; slip < 2; ++slip) budget.charge(at(1000h));
  EXPECT_EQ(budget.rung(at(1000h)), 1u);
}

TEST(SlipBudget, NeverSuspendsForLongerThanOneRefill) {
  const Timing timing{.tick = 5ms, .slip_burst = 0};
  SlipBudget budget(timing, {});
  for (int slip = 0; slip < 1000; ++slip) budget.charge(at(1s));
  EXPECT_TRUE(budget.is_suspended(at(1s) + timing.slip_refill - 1ns));
  EXPECT_FALSE(budget.is_suspended(at(1s) + timing.slip_refill));
}

TEST(SlipBudget, HalvesTheSpeedForOneRefillAndHandsThatOnInTheLog) {
  const Timing timing;
  SlipBudget budget(timing, {}), successor(timing, {});
  budget.halve_speed(at(1s));
  successor.owe_at_least(budget.state(at(1s), 0));
  EXPECT_EQ(successor.speed_halvings(at(1s) + timing.slip_refill - 1ns), 1u);
  EXPECT_EQ(successor.speed_halvings(at(1s) + timing.slip_refill), 0u);
}

// The guest began at time zero, and its hosts have just run an entry at one second.
class ScheduleTest : public testing::Test {
 protected:
  ScheduleTest() {
    Entry first{.index = ++last};
    schedule.begin_epoch(first);
    schedule.note(first);
    schedule.on_tick({.can_seal = true}, {});
    schedule.on_executed(seal(at(1s)).index, {});
    schedule.release_outputs(at(1s), kNever);
  }

  Entry seal(VirtualTime anchor, bool skips = false) {
    Entry entry{.index = ++last, .anchor = anchor, .skips = skips};
    schedule.stamp(entry);
    schedule.note(entry);
    return entry;
  }
  uint64_t slips() const { return schedule.budget().slips() - 1; }
  void suspend(VirtualTime now) {
    while (!schedule.budget().is_suspended(now)) schedule.budget().charge(now);
  }

  const Timing timing{.tick = 5ms};
  Schedule schedule{timing, {}};
  Index last = 0;
};

TEST_F(ScheduleTest, ChargesALateMedianOnceAndOnlyWhenItsStepLeaves) {
  schedule.on_late_median(at(2s), at(2080ms));
  schedule.on_late_median(at(2005ms), at(2080ms));
  EXPECT_EQ(slips(), 0u);
  EXPECT_EQ(schedule.next_release(at(2s), kNever), at(2010ms));
  schedule.release_outputs(at(2010ms), kNever);
  EXPECT_EQ(slips(), 1u);
}

TEST_F(ScheduleTest, ChargesNoLateMedianThatLiesWhollyInTimeThatWasWithheld) {
  schedule.note({.index = 100, .anchor = at(2s)});
  for (int tick = 1; tick <= 20; ++tick) {
    schedule.note({.index = Index(100 + tick), .anchor = at(2s + tick * 5ms), .withholds = true});
  }
  schedule.on_late_median(at(2s), at(2040ms));  // The guest could have run at its anchor.
  schedule.on_late_median(at(2005ms), at(2045ms));
  schedule.on_late_median(at(2050ms), at(2105ms));
  schedule.on_late_median(at(2100ms), at(2140ms));  // It ends after the gap.
  schedule.release_outputs(at(3s), kNever);
  EXPECT_EQ(schedule.budget().slips_by_kind()[static_cast<size_t>(SlipKind::kLateMedian)], 2u);
}

TEST_F(ScheduleTest, ShowsNoLateMedianThatItCouldNotCharge) {
  suspend(at(2s));
  schedule.on_late_median(at(2s), at(3s));
  schedule.on_late_median(at(4s), at(5s));
  const VirtualTime descent = schedule.budget().next_descent(at(2s)).value();
  EXPECT_EQ(schedule.release_outputs(descent, kNever), at(2s));
  EXPECT_EQ(schedule.release_outputs(descent + timing.slip_refill, kNever), at(4s));
}

TEST_F(ScheduleTest, ChargesBothTheLossOfAQuorumAndItsReturn) {
  EXPECT_EQ(schedule.next_tick({}, at(2s)), at(2s));
  schedule.on_tick({}, at(2s));
  EXPECT_EQ(slips(), 1u);
  schedule.on_tick({.can_seal = true}, at(9s));
  seal(at(9s), /*skips=*/true);
  EXPECT_EQ(slips(), 2u);
}

TEST(Schedule, CountsAChangeOfGatewayAsOneSlipOnlyIfSealingResumesPromptly) {
  for (const auto& [wait, slips] : {std::pair{20ms, 1u}, {25ms, 2u}}) {
    Schedule schedule({.tick = 5ms}, {});
    Entry first{.index = 7, .anchor = at(1s)};
    schedule.begin_epoch(first);
    schedule.on_tick({.can_seal = true}, at(1s + wait));
    EXPECT_EQ(schedule.budget().slips(), slips);
  }
}

TEST_F(ScheduleTest, GivesNoTimeInACongestionHoweverManyEntriesAreSealed) {
  schedule.on_executed(last, {.next_activity = at(1s)});
  schedule.release_outputs(at(1010ms), kNever);
  schedule.on_tick({true, Congestion::kLongPause}, at(3s));
  for (const Duration anchor : {3000ms, 3300ms}) EXPECT_TRUE(seal(at(anchor), true).withholds);
  schedule.on_tick({.can_seal = true}, at(3320ms));
  const Entry after = seal(at(3320ms));
  EXPECT_TRUE(after.skips && !after.withholds);
  EXPECT_EQ(slips(), 2u) << "a late step and a congestion";
}

TEST_F(ScheduleTest, ExpectsNothingOfTheTimeThatItWithheld) {
  suspend(at(1s));
  schedule.on_executed(seal(at(1005ms)).index, {.next_activity = at(1010ms)});
  const VirtualTime descent = schedule.budget().next_descent(at(1s)).value();
  seal(descent, /*skips=*/true);
  EXPECT_GT(schedule.release_outputs(descent, at(1s)), at(1s));
  EXPECT_FALSE(schedule.budget().is_suspended(descent));
}

TEST_F(ScheduleTest, AppliesEachChangeOfTheBacklogOnTheScheduleWhicheverReportBroughtIt) {
  BacklogSample sample;
  sample.add(at(1100ms), true);
  sample.add(at(1200ms), false);
  schedule.on_executed(seal(at(1200ms)).index, {.backlog = sample});
  for (const auto& [time, refuses] : {std::pair{1105ms, true}, {1205ms, false}}) {
    EXPECT_EQ(schedule.next_release(at(1s), kNever), at(time));
    schedule.release_outputs(at(time), kNever);
    EXPECT_EQ(schedule.congestion(at(time)) == Congestion::kBacklog, refuses);
  }
  EXPECT_EQ(slips(), 0u);
}

TEST_F(ScheduleTest, SaysOnTheScheduleTooWhetherTheBacklogIsUnread) {
  BacklogSample sample;
  sample.add(at(1100ms), true, /*is_unread=*/true);
  sample.add(at(1200ms), true);
  schedule.on_executed(seal(at(1200ms)).index, {.backlog = sample});
  EXPECT_EQ(schedule.congestion(at(1s)), std::nullopt);
  for (const auto& [time, why] :
       {std::pair{1105ms, Congestion::kUnread}, {1205ms, Congestion::kBacklog}}) {
    EXPECT_EQ(schedule.next_release(at(1s), kNever), at(time));
    schedule.release_outputs(at(time), kNever);
    EXPECT_EQ(schedule.congestion(at(time)), why);
  }
  EXPECT_EQ(slips(), 0u);
}

}  // namespace
}  // namespace tercet::protocol
