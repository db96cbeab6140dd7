#include "host/cold/cold_budget.h"

#include <gtest/gtest.h>

namespace tercet::host {
namespace {

class ColdBudgetTest : public testing::Test {
 protected:
  ColdBudgetTest() { budget.set_quota(1600); }

  ColdBudget budget;
  RealTime now;
};

TEST_F(ColdBudgetTest, ATightFileWantsASnapshotOnlyIfThatWouldFreeSomething) {
  EXPECT_FALSE(budget.wants_snapshot({.used = 1800, .written = 1800}));
  EXPECT_TRUE(budget.wants_snapshot({.used = 2000, .written = 2000}));
  budget.on_snapshot_begun({.used = 2000, .written = 2000});
  EXPECT_FALSE(budget.wants_snapshot({.used = 2010, .written = 2010}));
  EXPECT_TRUE(budget.wants_snapshot({.used = 2100, .written = 2100}));
}

TEST_F(ColdBudgetTest, AFullFileHoldsTheGuestOnlyWhileReliefIsUnderWayAndNotForEver) {
  EXPECT_FALSE(budget.holds_guest({.used = 2000}, /*is_storing=*/true, now));
  EXPECT_FALSE(budget.holds_guest({.used = 2200}, false, now));
  EXPECT_TRUE(budget.holds_guest({.used = 2200, .is_collecting = true}, false, now));
  EXPECT_TRUE(budget.holds_guest({.used = 2200}, true, now + 4s));
  EXPECT_FALSE(budget.holds_guest({.used = 2200}, true, now + 6s));
}

}  // namespace
}  // namespace tercet::host
