#include "tools/lab/plan/plan.h"

#include <gtest/gtest.h>

#include "tools/lab/plan/referee.h"

namespace tercet::plan {
namespace {

TEST(Referee, CatchesEachWayOfBreakingTheRule) {
  Referee referee;
  for (const char* host : {"a1", "a2", "b1", "b2", "c1", "c2"}) {
    referee.add_host(host, std::string(1, host[0]), host[0] == 'c' ? 1 : 2);
  }
  ASSERT_TRUE(referee.place(1, {"a1", "b1", "c1"}));
  EXPECT_TRUE(referee.place(2, {"a1", "b2", "c2"}));
  EXPECT_FALSE(referee.place(2, {"a1", "b1", "c2"})) << "two hosts shared";
  EXPECT_FALSE(referee.place(2, {"a1", "b2", "c2"}, "b1")) << "shared through a learner";
  EXPECT_FALSE(referee.place(2, {"a1", "a2", "c2"})) << "one machine";
  EXPECT_FALSE(referee.place(2, {"a2", "b2", "c1"})) << "no slot";
}

TEST(Plan, KeepsAFleetWithNoSpareSlotFull) {
  const Findings found = run({.hosts = 600, .capacity{.slots = 10}}).value();
  EXPECT_GE(found.fewest_guests, 1998u);
  EXPECT_GT(found.moves, 0u);
}

TEST(Plan, ReplacesEverythingAfterLosingThirtyHostsAtOnce) {
  const Findings found = run({.hosts = 600, .capacity{.slots = 11}, .lose = 30}).value();
  EXPECT_EQ(found.fewest_guests, 2000u);
  EXPECT_GT(found.replacements, 250u);
  EXPECT_EQ(found.most_paused, 0u);
}

TEST(Plan, FitsSeventyGuestsOnTwentyOneHosts) {
  const Findings found = run({.hosts = 21, .capacity{.slots = 10}, .guests = 70}).value();
  EXPECT_EQ(found.filled, 70u);
  EXPECT_GE(found.fewest_guests, 63u);
}

TEST(Plan, NineHostsSurviveAnyLossWithUpToEightGuests) {
  for (uint32_t guests = 1; guests <= 8; ++guests) {
    EXPECT_EQ(run({.hosts = 9, .machines = 1, .guests = guests, .duration = 1min})->survivable, 1);
  }
}

TEST(Plan, KeepsTheRuleThroughFailuresOnFewMachines) {
  const auto found = run({.hosts = 90,
                          .machines = 3,
                          .capacity{.slots = 10},
                          .guests = 290,
                          .duration = 20min,
                          .failures_per_hour = 60,
                          .outage = 2min});
  ASSERT_TRUE(found) << found.error().message;
  EXPECT_GT(found->replacements, 50u);
}

}  // namespace
}  // namespace tercet::plan
