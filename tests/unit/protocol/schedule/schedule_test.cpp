#include "protocol/schedule/schedule.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

// The guest began at time zero, and its hosts have just run an entry at one second.
class ScheduleTest : public testing::Test {
 protected:
  ScheduleTest() {
    Entry first{.index = ++last};
    schedule.begin_epoch(first);
    schedule.on_tick({.can_seal = true}, {});
    schedule.on_executed(seal(at(1s)).index, {});
    release(at(1s));
  }

  Entry seal(VirtualTime anchor, bool skips = false) {
    Entry entry{.index = ++last, .anchor = anchor, .skips = skips};
    schedule.stamp(entry);
    return entry;
  }
  Entry seal_a_batch(VirtualTime anchor) {
    Entry entry{.index = ++last, .anchor = anchor, .inputs = SharedBytes(Bytes(1, '\0'))};
    schedule.stamp(entry);
    return entry;
  }
  VirtualTime release(VirtualTime step, VirtualTime oldest_held = kNever) {
    return schedule.release_outputs(step, round_down(step + timing.deadline, timing.tick),
                                    oldest_held);
  }
  uint64_t slips() const { return schedule.budget().slips() - 1; }
  uint64_t slips(SlipKind kind) const { return schedule.budget().slips_of(kind); }
  // The guest has work from one second on, and its hosts do none of it.
  void slip() {
    schedule.on_executed(last, at(1005ms));
    release(at(1005ms));
  }

  const Timing timing{.tick = 5ms};
  Schedule schedule{timing, {}};
  Index last = 0;
};

TEST_F(ScheduleTest, AGuestThatComputesOnIsOnTimeIfItsHostsHaveComePastEachHead) {
  schedule.on_executed(last, at(1005ms));
  for (VirtualTime step = at(1005ms); step < at(2s); step += timing.tick) {
    seal(step);
    schedule.on_reached(step + head_of_step(timing));
    ASSERT_EQ(release(step), step + head_of_step(timing));
  }
  EXPECT_EQ(slips(), 0u);
}

TEST_F(ScheduleTest, ChargesALateMedianOnceAndOnlyWhenItsStepLeaves) {
  schedule.on_late_median(at(2s), at(2080ms));
  schedule.on_late_median(at(2005ms), at(2080ms));
  EXPECT_EQ(slips(), 0u);
  EXPECT_EQ(schedule.next_release(at(1990ms), kNever), at(2s));
  release(at(2s));
  EXPECT_EQ(slips(), 1u);
}

TEST_F(ScheduleTest, ChargesALateMedianTwiceIfItsTimeIsOnNoGrid) {
  schedule.on_late_median(at(2s), at(2085ms));
  release(at(2s));
  EXPECT_EQ(slips(SlipKind::kLateMedian), 1u);
  EXPECT_EQ(slips(SlipKind::kLongEnd), 1u);
}

TEST_F(ScheduleTest, ChargesNoLateMedianThatLiesWhollyInTimeThatTheGuestWasFrozen) {
  slip();
  seal(at(2s));
  schedule.on_tick({true, Congestion::kLongPause}, at(2005ms));
  for (int tick = 1; tick <= 20; ++tick) seal(at(2s + tick * 5ms));
  schedule.on_late_median(at(2s), at(2040ms));  // The guest could have run at its anchor.
  schedule.on_late_median(at(2005ms), at(2045ms));
  schedule.on_late_median(at(2050ms), at(2105ms));
  schedule.on_late_median(at(2100ms), at(2140ms));  // It ends after the frozen time.
  schedule.on_executed(last, {});
  release(at(3s));
  EXPECT_EQ(slips(SlipKind::kLateMedian), 2u);
}

TEST_F(ScheduleTest, ChargesTheLossOfAQuorumItsReturnAndAJumpOfTheClock) {
  EXPECT_EQ(schedule.next_tick({}, at(2s)), at(2s));
  schedule.on_tick({}, at(2s));
  EXPECT_EQ(slips(), 1u);
  schedule.on_tick({.can_seal = true}, at(9s));
  EXPECT_EQ(slips(), 2u);
  seal(at(9s), /*skips=*/true);
  EXPECT_EQ(slips(), 3u);
}

TEST_F(ScheduleTest, AQuorumThatComesAndGoesForTenSecondsDoesNotSpendTheBudget) {
  bool can_seal = false;
  for (VirtualTime now = at(2s); now < at(12s); now += timing.tick, can_seal = !can_seal) {
    schedule.on_tick({.can_seal = can_seal}, now);
  }
  EXPECT_LT(slips(), timing.slip_burst);
}

TEST_F(ScheduleTest, ANewGatewayGoesOnFromTheLogAndIsTwoSlips) {
  schedule.on_cluster_deadline(27ms);
  seal(at(2min), /*skips=*/true);  // So that it owes a slip.
  const Entry logged = seal_a_batch(at(2min));

  Schedule successor(timing, {});
  successor.adopt(logged);
  Entry first{.index = last + 1, .anchor = at(2min + 1s)};
  successor.begin_epoch(first);
  successor.on_tick({.can_seal = true}, at(2min + 1005ms));
  EXPECT_EQ(successor.deadline(), 27ms);
  EXPECT_EQ(successor.budget().paid_at(), schedule.budget().paid_at() + 2 * timing.slip_refill);
}

TEST_F(ScheduleTest, ANewGatewayOwesTheSlipsThatWereReportedAndNotLogged) {
  const Entry logged = seal(at(1005ms));
  slip();
  const LadderState reported = schedule.state(at(1005ms));
  const auto paid_at = [&](uint64_t slips, VirtualTime now) {
    Schedule successor(timing, {});
    successor.adopt(logged);
    successor.adopt_report(slips, reported.paid_at - at(1005ms), now);
    EXPECT_EQ(successor.state(now).slips, slips);
    return successor.budget().paid_at();
  };
  EXPECT_EQ(paid_at(reported.slips, at(2s)), reported.paid_at);
  EXPECT_EQ(paid_at(logged.ladder.slips, at(2s)), logged.ladder.paid_at);
  EXPECT_EQ(paid_at(reported.slips, at(1h)), at(1h) + timing.slip_refill);
}

TEST_F(ScheduleTest, GivesNoTimeInACongestionHoweverManyEntriesAreSealed) {
  slip();
  schedule.on_tick({true, Congestion::kLongPause}, at(3s));
  for (const Duration anchor : {3000ms, 3300ms}) EXPECT_TRUE(seal(at(anchor), true).withholds);
  schedule.on_tick({.can_seal = true}, at(3320ms));
  const Entry after = seal(at(3320ms));
  EXPECT_TRUE(after.skips && !after.withholds);
  EXPECT_EQ(slips(), 2u) << "a late step and a congestion";
}

TEST_F(ScheduleTest, AsksForAnEntryOnTheTickOnWhichAFreezeEnds) {
  slip();
  schedule.on_tick({true, Congestion::kLongPause}, at(3s));
  seal(at(3s));
  EXPECT_FALSE(schedule.needs_entry_for());
  schedule.on_tick({.can_seal = true}, at(3320ms));
  EXPECT_LE(schedule.needs_entry_for().value_or(kNever), at(3320ms));
  seal(at(3320ms));
  EXPECT_FALSE(schedule.needs_entry_for());
}

TEST_F(ScheduleTest, ChargesALongCongestionTwice) {
  VirtualTime now = at(3s);
  for (; now < at(1h); now += stride(timing)) schedule.on_tick({true, Congestion::kLogFull}, now);
  schedule.on_tick({.can_seal = true}, now);
  EXPECT_EQ(slips(), 2u);
  EXPECT_FALSE(schedule.congestion());
}

TEST_F(ScheduleTest, NoNumberOfSlipsRefusesARequestOrHoldsAnOutput) {
  for (size_t count = 0; count < 200; ++count) seal(at(2s), /*skips=*/true);
  schedule.on_executed(last, {});
  ASSERT_EQ(slips(), 200u);
  EXPECT_FALSE(schedule.refusal(at(2s)));
  EXPECT_GT(release(at(2s), at(2s)), at(2s));
}

TEST_F(ScheduleTest, GivesSeatsTheGraceOfTheTopRung) {
  EXPECT_EQ(grace_on(timing, seal(at(1005ms)).ladder),
            timing.grace + wait_on(timing, top_rung(timing)));
}

TEST(Frontier, PassesFrozenTimeThoughNoHostHasComeSoFar) {
  Frontier frontier(5ms);
  frontier.note({.index = 1, .anchor = at(1s)});
  frontier.note({.index = 2, .anchor = at(1005ms), .withholds = true});
  frontier.note({.index = 3, .anchor = at(20s), .skips = true});
  frontier.on_executed(1, at(1007ms));
  EXPECT_EQ(frontier.settled(), at(20s));
}

TEST_F(ScheduleTest, AppliesEachChangeOfTheBacklogOnTheScheduleWhicheverReportBroughtIt) {
  BacklogSample sample;
  sample.add(at(1100ms), true);
  sample.add(at(1200ms), false);
  schedule.on_backlog(sample);
  for (const auto& [time, refuses] : {std::pair{1100ms, true}, {1200ms, false}}) {
    EXPECT_EQ(schedule.next_release(at(1s), kNever), at(time));
    release(at(time));
    EXPECT_EQ(schedule.congestion() == Congestion::kBacklog, refuses);
  }
  EXPECT_EQ(slips(), 0u);
}

TEST_F(ScheduleTest, AsksForTheNextSampleWhileTheBacklogIsFull) {
  schedule.on_backlog({.at = at(1100ms), .full = 1});
  seal(at(1100ms));
  EXPECT_EQ(schedule.needs_entry_for(), at(1200ms) - 1ns);
  schedule.on_backlog({.at = at(1200ms), .full = 0b10});
  EXPECT_FALSE(schedule.needs_entry_for());
}

TEST_F(ScheduleTest, AGuestThatItsHostsCannotRunIsHalvedButNotOneWhoseHostsWorkOffAStall) {
  slip();
  schedule.on_tick({.can_seal = true, .congestion = Congestion::kHostsBehind}, at(2s));
  schedule.on_tick({.can_seal = true, .congestion = Congestion::kCannotRun}, at(4s));
  ASSERT_EQ(schedule.congestion(), Congestion::kHostsBehind);
  EXPECT_EQ(schedule.slowdown(at(4s)), 0u);

  schedule.on_tick({.can_seal = true}, at(6s));
  schedule.on_tick({.can_seal = true, .congestion = Congestion::kCannotRun}, at(8s));
  EXPECT_EQ(slowed_mips(1024, schedule.slowdown(at(8s))), 512u);
  EXPECT_EQ(schedule.slowdown(at(16s)), 0u) << "it may have been one large batch";
}

TEST(SpeedGovernor, SeldomTriesTheFullSpeedOfAGuestThatItsHostsCanNeverRun) {
  SpeedGovernor governor;
  int halvings = 0;
  for (VirtualTime now; now < at(1h); now = governor.has_full_speed_at() + 2s, ++halvings) {
    ASSERT_EQ(governor.slowdown(now), 0u);
    governor.halve(now);
  }
  EXPECT_LE(halvings, 13);
}

TEST_F(ScheduleTest, ASampleOfFrozenTimeEndsRefusalsOnlyWhereTheGuestResumes) {
  schedule.on_backlog({.at = at(1100ms), .full = 1});
  release(at(1100ms));
  seal(at(1300ms), /*skips=*/true);
  schedule.on_backlog({.at = at(1200ms), .full = 0b10});
  release(at(1200ms));
  EXPECT_TRUE(schedule.congestion());
  release(at(1300ms));
  EXPECT_FALSE(schedule.congestion());
}

TEST_F(ScheduleTest, RefusalsEndEvenIfAFullSampleIsHeardAfterTheGuestHasResumed) {
  seal(at(1100ms));
  seal(at(1300ms), /*skips=*/true);
  release(at(1300ms));
  schedule.on_backlog({.at = at(1200ms), .full = 0b10});
  release(at(1305ms));
  EXPECT_FALSE(schedule.congestion());
}

class ScheduleUnderLoad : public ScheduleTest {
 protected:
  // The guest has a request in every step. `done_by` gives the time that its hosts have reached.
  void serve(const std::function<VirtualTime(VirtualTime now)>& done_by) {
    schedule.on_executed(last, at(1005ms));
    for (VirtualTime now = at(1005ms); now < at(5s); now += timing.tick) {
      schedule.on_tick({.can_seal = true}, now);
      schedule.refusal(now);
      seal(now);
      schedule.on_reached(done_by(now));
      schedule.admission().set_voting_seats(0b111);
      for (Slot slot = 0; slot < kSeats; ++slot) {
        schedule.admission().on_progress(slot, {now, done_by(now)}, now);
      }
      release(now);
    }
  }
};

TEST_F(ScheduleUnderLoad, CutsTheAdmittedRateIfTheHostsFallSteadilyBehind) {
  serve([](VirtualTime now) { return now - (now - at(1s)) / 4; });
  EXPECT_GT(slips(SlipKind::kOverload), 0u);
}

TEST_F(ScheduleUnderLoad, CutsNothingForStallsThatGrowIfTheHostsCatchUpBetweenThem) {
  serve([&](VirtualTime now) {
    VirtualTime begins = at(1100ms);
    for (Duration stall = timing.tick; stall <= 160ms; stall *= 2, begins += 200ms) {
      if (now >= begins && now < begins + stall) return begins;
    }
    return now + timing.tick;
  });
  EXPECT_EQ(slips(SlipKind::kLateStep), 6u);
  EXPECT_EQ(slips(SlipKind::kCongestion), 0u);
  EXPECT_EQ(slips(SlipKind::kOverload), 0u);
}

TEST_F(ScheduleTest, ALateStepAloneKeepsTheSpeed) {
  slip();
  schedule.on_tick({.can_seal = true}, at(1020ms));
  EXPECT_EQ(slips(), 1u);
  EXPECT_EQ(schedule.slowdown(at(1020ms)), 0u);
}

TEST_F(ScheduleTest, TakesUpTheOperatorsDeadlineWithItsNextBatch) {
  schedule.on_cluster_deadline(26ms);
  EXPECT_EQ(schedule.deadline(), 12ms);
  EXPECT_EQ(seal_a_batch(at(2s)).ladder.deadline, 26ms);
  EXPECT_EQ(schedule.timetable().instant_of(at(2s)), at(2026ms));
  EXPECT_EQ(slips(), 0u);
}

TEST(Schedule, KeepsADeadlineOfTheGuestsOwn) {
  Schedule schedule({.deadline_is_fixed = true}, {});
  schedule.on_cluster_deadline(27ms);
  EXPECT_EQ(schedule.next_deadline(), 12ms);
}

}  // namespace
}  // namespace tercet::protocol
