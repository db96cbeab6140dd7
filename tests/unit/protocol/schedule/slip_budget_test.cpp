#include "protocol/schedule/slip_budget.h"

#include <gtest/gtest.h>

#include <set>

#include "protocol/core/median.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

TEST(SlipBudget, PaysOffOneSlipInEachRefillAndSavesUpNone) {
  SlipBudget budget({.slip_refill = 10s}, {});
  for (int slip = 0; slip < 3; ++slip) budget.charge(SlipKind::kLateStep, at(1000h));
  EXPECT_EQ(budget.owed(at(1000h + 10s) - 1ns), 3);
  EXPECT_EQ(budget.owed(at(1000h + 10s)), 2);
  EXPECT_EQ(budget.owed(at(1000h + 30s)), 0);
}

TEST(SlipBudget, NoTroubleKeepsAGuestBeyondItsBurstForOverOneRefill) {
  SlipBudget budget({}, {});
  for (int slip = 0; slip < 1000; ++slip) budget.charge(SlipKind::kLateStep, at(0s));
  EXPECT_EQ(budget.within_burst_at(), at(20s));
}

TEST(SlipBudgetDeathTest, StopsAtASizeThatTheBoundDoesNotCount) {
  for (const SlipType& type : kSlipTypes) {
    SlipBudget budget({}, {});
    budget.charge(type.kind, at(0s));
    budget.note_size(type.kind, at(0s), type.sizes({}) - 1);
    EXPECT_DEATH(budget.note_size(type.kind, at(0s), type.sizes({})), "broken invariant");
  }
}

TEST(LateMedians, EachTimeThatASeatCanProposeHasASizeOfItsOwn) {
  const Timing timing;
  for (VirtualTime anchor = at(1s); anchor < at(1256ms); anchor += timing.tick) {
    std::set<VirtualTime> times;
    std::set<uint32_t> sizes;
    for (Duration behind = timing.grace + 1ms; behind < 1790ms; behind += 1ms) {
      const VirtualTime time = propose(timing, {.anchor = anchor, .now = anchor + behind});
      times.insert(time);
      sizes.insert(size_of_late_median(timing, anchor, time).value());
    }
    EXPECT_EQ(sizes.size(), times.size());
    EXPECT_LT(*sizes.rbegin(), sizes_of_a_late_median(timing) - 1);
  }
}

}  // namespace
}  // namespace tercet::protocol
