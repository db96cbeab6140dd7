#include "controller/policy/deadline_policy.h"

#include <gtest/gtest.h>

namespace tercet::controller {
namespace {

class DeadlinePolicyTest : public testing::Test {
 protected:
  void add_guests(const Tenant& tenant, int count, Duration second_copy) {
    for (; count > 0; --count) {
      Guest& guest = guests[GuestId{guests.size()}];
      guest.record.spec.tenant = tenant;
      guest.report = {.state = GuestState::kServing, .second_copy = second_copy};
    }
  }
  Duration after(Duration span) {
    for (; span > 0ns; span -= DeadlinePolicy::kSamplePeriod) policy.sample(guests);
    return policy.record().deadline;
  }
  Duration after(Duration span, Duration second_copy) {
    guests.clear();
    add_guests("ann", 3, second_copy);
    return after(span);
  }

  std::map<GuestId, Guest> guests;
  DeadlinePolicy policy{{}};
};

TEST_F(DeadlinePolicyTest, KeepsTheShortestOnGoodMachines) { EXPECT_EQ(after(1h, 6ms), 12ms); }

TEST_F(DeadlinePolicyTest, ANewClusterFindsItsDeadlineInSixSecondsOfWork) {
  EXPECT_EQ(after(1h, 0ms), 12ms) << "its guests have been idle";
  EXPECT_EQ(after(4s, 14ms), 12ms);
  EXPECT_EQ(after(2s, 14ms), 27ms);
}

TEST_F(DeadlinePolicyTest, ANewClusterDoesNotTakeAFaultForItsPace) {
  after(2s, 5ms);
  EXPECT_EQ(after(6s, 62ms), 12ms) << "the fault's first steps fell into a window";
  EXPECT_EQ(after(24s, 120ms), 12ms);
  EXPECT_EQ(after(10s, 5ms), 12ms);
  EXPECT_EQ(after(5min, 120ms), 76ms) << "it has lasted";
}

TEST_F(DeadlinePolicyTest, IgnoresAFloodAndFollowsALastingChange) {
  after(10min, 5ms);
  EXPECT_EQ(after(2min, 200ms), 12ms);
  EXPECT_EQ(after(10min, 5ms), 12ms);
  EXPECT_EQ(after(3min, 14ms), 27ms);
  EXPECT_EQ(after(4min, 5ms), 27ms) << "it changes once in five minutes at most";
  EXPECT_EQ(after(1min, 5ms), 12ms);
}

TEST_F(DeadlinePolicyTest, DoesNotShortenForALittle) {
  EXPECT_EQ(after(10min, 13500us), 27ms);
  EXPECT_EQ(after(1h, 12500us), 27ms);
}

TEST_F(DeadlinePolicyTest, GivesEachTenantOneVote) {
  add_guests("ann", 1, 5ms);
  add_guests("mal", 100, 500ms);
  EXPECT_EQ(after(1h), 12ms);
  add_guests("bob", 1, 10ms);
  EXPECT_EQ(after(1h), 19ms);
}

TEST_F(DeadlinePolicyTest, ANewLeaderOfAnOldClusterIsInNoHurry) {
  after(1h, 5ms);
  policy = DeadlinePolicy(policy.record());
  EXPECT_EQ(after(4min, 50ms), 12ms);
}

}  // namespace
}  // namespace tercet::controller
