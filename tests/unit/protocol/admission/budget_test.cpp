#include "protocol/admission/budget.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/admission/backlog_judge.h"

namespace tercet::protocol {
namespace {

class Budget : public testing::Test {
 protected:
  int admitted_of(int requests) {
    int admitted = 0;
    for (; requests > 0; --requests) admitted += !budget.refusal(now);
    return admitted;
  }
  int refused_in(Duration span, int each_tick) {
    int refused = 0;
    for (const VirtualTime end = now + span; now < end; now += kTick) {
      refused += each_tick - admitted_of(each_tick);
    }
    return refused;
  }
  void reply(int times, Duration work) {
    for (; times > 0; --times) budget.on_reply(work, work, now);
  }

  static constexpr Duration kTick = 8ms;
  AdmissionBudget budget{kTick};
  VirtualTime now{64s};
};

TEST_F(Budget, TrimsAFirstBurstToAboutASecondAndAHalfOfTheGuestsWork) {
  reply(100, 1ms);
  const int admitted = admitted_of(10'000);
  EXPECT_GE(admitted, 1200);
  EXPECT_LE(admitted, 2100);
}

TEST_F(Budget, AFewDearRepliesRefuseNoBurst) {
  reply(30, 1s);
  EXPECT_EQ(admitted_of(20'000), 20'000);
}

TEST_F(Budget, AFewCheapRepliesUndoAHighPrice) {
  reply(1000, 100ms);
  ASSERT_EQ(admitted_of(100), 100);
  reply(30, 5us);
  now += kTick;
  EXPECT_EQ(admitted_of(20'000), 20'000);
}

TEST_F(Budget, ThePriceRefusesNoMixThatTheGuestCanRun) {
  std::mt19937 random(1);
  for (const unsigned dear_percent : {1, 30, 50, 70, 76, 80, 90, 100}) {
    const Duration dear = kTick / 10 * 100 / dear_percent;
    for (int tick = 0; tick < 10'000; ++tick) {
      ASSERT_EQ(refused_in(kTick, 10), 0) << dear_percent;
      for (int each = 0; each < 10; ++each) reply(1, random() % 100 < dear_percent ? dear : 0ns);
    }
  }
}

TEST_F(Budget, TheDeepestCutOfAQuietGuestGrowsUntilNoLoadIsRefused) {
  budget.cut(0.09 * budget.load(now), 128ms, now);
  budget.let_grow(2s, now);
  refused_in(15s, 80);
  EXPECT_EQ(refused_in(1s, 80), 0);
}

TEST_F(Budget, ACutWaitsForSlowRepliesOnlyIfTheyAwaitCalls) {
  refused_in(2s, 8);
  for (int each = 0; each < 200; ++each) budget.on_reply(1us, 800ms, now);
  AdmissionBudget with_calls = budget;
  with_calls.on_results(200, now);
  EXPECT_NEAR(to_seconds(budget.cut(500, 128ms, now) - now), 0.256, 0.025);
  EXPECT_NEAR(to_seconds(with_calls.cut(500, 128ms, now) - now), 0.256 + 0.8, 0.025);
}

TEST_F(Budget, IsStrictWithBurstsOnlyWhileMoreIsOfferedThanItsRate) {
  budget.cut(200, 128ms, now);
  now += 496ms;
  EXPECT_EQ(admitted_of(300), 21);
  now += 496ms;
  EXPECT_EQ(admitted_of(50), 21);
  now += 496ms;
  EXPECT_EQ(admitted_of(50), 50);
}

TEST_F(Budget, IsStrictAfterALullOnlyIfTheFloodWasLongAndNeverWithItsRetries) {
  const auto admitted_after = [&](Duration flood, Duration lull) {
    budget.cut(200, 128ms, now += 10s);
    refused_in(flood, 5);
    now += lull;
    return admitted_of(150);
  };
  EXPECT_EQ(admitted_after(1s, 800ms), 150);
  EXPECT_EQ(admitted_after(10s, 800ms), 21);
  EXPECT_EQ(admitted_after(1min, 1s), 150);
}

TEST_F(Budget, IsNotStrictWithRetriesThoughTheirBurstLeftAQueue) {
  refused_in(400ms, 16);
  budget.on_queue_stands(now - 400ms, now);
  now += 240ms;
  budget.on_queue_gone(now, now);
  now += 760ms;
  EXPECT_EQ(admitted_of(1000), 1000);
}

TEST_F(Budget, AfterItsOwnQueueAGuestIsGivenWhatItGotThrough) {
  const VirtualTime began = now;
  refused_in(400ms, 16);
  budget.on_queue_stands(began, now);
  now += 400ms;
  budget.on_queue_gone(now, now);
  EXPECT_NEAR(refused_in(800ms, 16), 800, 70);
  EXPECT_EQ(refused_in(3s, 7), 0) << "once the load has fallen";
  EXPECT_EQ(admitted_of(10'000), 10'000) << "and then there is no limit";
}

TEST(BacklogJudge, RefusesForAQueueOnlyOnceOneHasStoodAndThenAtOnceForAWhile) {
  BacklogJudge judge;
  BacklogSample sample;
  const auto refuses = [&](bool is_queued, bool is_standing) {
    sample.add(sample.at + 100ms, false, false, is_queued, is_standing);
    judge.on_sample(sample);
    return judge.refuses();
  };
  EXPECT_FALSE(refuses(true, true)) << "a burst";
  for (int count = 0; count < 15; ++count) EXPECT_FALSE(refuses(true, false)) << "which drains";
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(refuses(true, true));
  EXPECT_TRUE(refuses(true, true));
  EXPECT_FALSE(refuses(false, false));
  EXPECT_TRUE(refuses(true, false));
  for (int count = 0; count < 20; ++count) EXPECT_FALSE(refuses(false, false));
  EXPECT_FALSE(refuses(true, true));
}

}  // namespace
}  // namespace tercet::protocol
