#include "controller/policy/deadline_policy.h"

#include <gtest/gtest.h>

namespace tercet::controller {
namespace {

class DeadlinePolicyTest : public testing::Test {
 protected:
  void add_guests(const Tenant& tenant, int count, Duration deadline_needed,
                  int64_t late_steps = 20) {
    for (; count > 0; --count) {
      Guest& guest = guests[GuestId{guests.size()}];
      guest.record.spec.tenant = tenant;
      guest.report = {.state = GuestState::kServing, .deadline_needed = deadline_needed};
      guest.report->slip_debt = late_steps * Timing{}.slip_refill;
      guest.report->counters.slips_by_kind[static_cast<size_t>(SlipKind::kLateStep)] = late_steps;
    }
  }
  Duration after(Duration span) {
    for (; span > 0ns; span -= DeadlinePolicy::kSamplePeriod) policy.sample(guests);
    return policy.record().deadline;
  }
  Duration after(Duration span, Duration deadline_needed) {
    guests.clear();
    add_guests("ann", 3, deadline_needed);
    return after(span);
  }

  std::map<GuestId, Guest> guests;
  DeadlinePolicy policy{{}};
};

TEST_F(DeadlinePolicyTest, KeepsTheShortestOnGoodMachines) { EXPECT_EQ(after(1h, 11ms), 12ms); }

TEST_F(DeadlinePolicyTest, ANewClusterFindsItsDeadlineInTenSecondsOfWork) {
  EXPECT_EQ(after(1h, 0ms), 12ms) << "its guests have been idle";
  EXPECT_EQ(after(8s, 26ms), 12ms);
  EXPECT_EQ(after(2s, 26ms), 27ms);
}

TEST_F(DeadlinePolicyTest, ANewClusterDoesNotTakeItsColdStartForItsPace) {
  after(4s, 40ms);
  EXPECT_EQ(after(6s, 9ms), 12ms);
}

TEST_F(DeadlinePolicyTest, ANewClusterDoesNotTakeAFaultForItsPace) {
  after(2s, 9ms);
  EXPECT_EQ(after(6s, 118ms), 12ms) << "the fault's first steps fell into a window";
  EXPECT_EQ(after(24s, 230ms), 12ms);
  EXPECT_EQ(after(10s, 9ms), 12ms);
  EXPECT_EQ(after(5min, 230ms), 76ms) << "it has lasted";
}

TEST_F(DeadlinePolicyTest, AFleetThatWasDeployedIdleFollowsItsFirstLoadInTenSeconds) {
  EXPECT_EQ(after(84s, 11ms), 12ms);
  const cluster::DeadlineRecord idle = policy.record();
  EXPECT_EQ(after(8s, 50ms), 12ms);
  EXPECT_EQ(after(2s, 50ms), 51ms);
  policy = DeadlinePolicy(idle);
  EXPECT_EQ(after(10s, 50ms), 51ms) << "that load has deposed the leader";
}

TEST_F(DeadlinePolicyTest, IgnoresAFloodAndFollowsALastingChange) {
  after(10min, 9ms);
  EXPECT_EQ(after(2min, 200ms), 12ms);
  EXPECT_EQ(after(10min, 9ms), 12ms);
  EXPECT_EQ(after(518s, 26ms), 12ms);
  EXPECT_EQ(after(2s, 26ms), 27ms) << "it chooses at the ages of 640 s, 1,040, 1,440 and 1,840";
  EXPECT_EQ(after(398s, 9ms), 27ms);
  EXPECT_EQ(after(2s, 9ms), 12ms);
}

TEST_F(DeadlinePolicyTest, GrowsOnceAFewLateStepsHaveRunUpADebtOfBits) {
  add_guests("ann", 1, 45ms, /*late_steps=*/3);
  guests.begin()->second.report->leak.value.debt = kFreeLeakDebt + 1s;
  EXPECT_EQ(after(10s), 45ms);
}

TEST_F(DeadlinePolicyTest, DoesNotGrowOnAnEstimateWhileGuestsSeldomSlip) {
  for (const Tenant tenant : {"ann", "bob", "cat"}) add_guests(tenant, 5, 45ms, /*late_steps=*/3);
  EXPECT_EQ(after(1h), 12ms);
}

TEST_F(DeadlinePolicyTest, DoesNotGrowForADebtOfOtherSlips) {
  add_guests("ann", 1, 45ms, /*late_steps=*/3);
  guests.begin()->second.report->slip_debt = 1h;
  EXPECT_EQ(after(1h), 12ms);
}

TEST_F(DeadlinePolicyTest, GrowsOnceATenthOfTheTenantsSpendAndOnlyAsFarAsTheyNeed) {
  for (int tenant = 0; tenant < 18; ++tenant) add_guests(std::to_string(tenant), 5, 60ms, 0);
  add_guests("ann", 1, 20ms);
  EXPECT_EQ(after(1h), 12ms);
  add_guests("bob", 1, 20ms);
  EXPECT_EQ(after(kBetweenChoicesOfDeadline), 21ms);
}

TEST_F(DeadlinePolicyTest, StaysLongWhenThatHasEndedTheSlips) {
  EXPECT_EQ(after(10min, 26ms), 27ms);
  guests.clear();
  add_guests("ann", 3, 26ms, /*late_steps=*/0);
  EXPECT_EQ(after(1h), 27ms);
}

TEST_F(DeadlinePolicyTest, DoesNotShortenForALittle) {
  EXPECT_EQ(after(10min, 26ms), 27ms);
  EXPECT_EQ(after(1h, 24ms), 27ms);
}

TEST_F(DeadlinePolicyTest, GivesEachTenantOneVote) {
  add_guests("ann", 1, 9ms);
  add_guests("mal", 100, 500ms);
  EXPECT_EQ(after(1h), 12ms);
  add_guests("bob", 1, 19ms);
  EXPECT_EQ(after(1h), 19ms);
}

TEST_F(DeadlinePolicyTest, ANewLeaderOfAnOldClusterIsInNoHurry) {
  after(1h, 9ms);
  policy = DeadlinePolicy(policy.record());
  EXPECT_EQ(after(4min, 70ms), 12ms);
}

}  // namespace
}  // namespace tercet::controller
