#include "host/cold/cold_budget.h"

#include <gtest/gtest.h>

namespace tercet::host {
namespace {

constexpr uint64_t kOneMib = 1 << 20;

class ColdBudgetTest : public testing::Test {
 protected:
  ColdBudgetTest() { budget.set_quota(1600 * kOneMib); }

  ColdBudget budget;
  RealTime now;
};

TEST_F(ColdBudgetTest, ATightFileWantsASnapshotOnlyIfThatWouldFreeSomething) {
  EXPECT_FALSE(budget.wants_snapshot({.used = 1800 * kOneMib, .written = 1800 * kOneMib}));
  EXPECT_TRUE(budget.wants_snapshot({.used = 2000 * kOneMib, .written = 2000 * kOneMib}));
  budget.on_snapshot_begun({.used = 2000 * kOneMib, .written = 2000 * kOneMib});
  EXPECT_FALSE(budget.wants_snapshot({.used = 2010 * kOneMib, .written = 2010 * kOneMib}));
  EXPECT_TRUE(budget.wants_snapshot({.used = 2100 * kOneMib, .written = 2100 * kOneMib}));
}

TEST_F(ColdBudgetTest, AFullFileHoldsTheGuestOnlyWhileReliefIsUnderWayAndNotForEver) {
  EXPECT_FALSE(budget.holds_guest({.used = 2000 * kOneMib}, /*is_storing=*/true, now));
  EXPECT_FALSE(budget.holds_guest({.used = 2200 * kOneMib}, false, now));
  EXPECT_TRUE(budget.holds_guest({.used = 2200 * kOneMib, .is_collecting = true}, false, now));
  EXPECT_TRUE(budget.holds_guest({.used = 2200 * kOneMib}, true, now + 4s));
  EXPECT_FALSE(budget.holds_guest({.used = 2200 * kOneMib}, true, now + 6s));
}

}  // namespace
}  // namespace tercet::host
