#include "protocol/schedule/slip_budget.h"

#include <gtest/gtest.h>

#include <cmath>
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

TEST(SlipBudget, SuspendsAGuestAtItsSeventySixthSlipForOneRefill) {
  SlipBudget budget({}, {});
  for (int slip = 0; slip < 76; ++slip) {
    ASSERT_FALSE(budget.is_suspended(at(0s)));
    budget.charge(SlipKind::kLateStep, at(0s));
  }
  EXPECT_TRUE(budget.is_suspended(at(20s) - 1ns));
  EXPECT_FALSE(budget.is_suspended(at(20s)));
}

TEST(SlipBudgetDeathTest, StopsAtASizeThatTheBoundDoesNotCount) {
  for (const SlipType& type : kSlipTypes) {
    SlipBudget budget({}, {});
    budget.charge(type.kind, at(0s));
    budget.note_size(type.kind, at(0s), type.sizes({}) - 1);
    EXPECT_DEATH(budget.note_size(type.kind, at(0s), type.sizes({})), "broken invariant");
  }
}

// By hand: four waits of 15 sizes, 24 late medians, 20 congestions, 6 long ends, 16 deadlines,
// 10 overloads, 2 stragglers and six kinds of one size are 144. A refill has 2,500 ticks, and 76
// slips can come at once.
TEST(LeakBound, IsWhatTheDocumentsPublish) {
  const double bits = std::log2(M_E * 2501 * 144);
  const LeakBound bound = leak_bound({});
  EXPECT_DOUBLE_EQ(bound.burst_bits, 76 * bits);
  EXPECT_DOUBLE_EQ(bound.bits_per_second, bits / 20);
  EXPECT_NEAR(bound.burst_bits, 1512.5, 0.1);
  EXPECT_NEAR(bound.bits_per_second, 0.995, 0.001);
}

// Up to n slips of K sizes in T ticks make at most C((T + n) K, n) lists. The tangent must lie
// above that everywhere, and touch it somewhere, or else it would be looser than it need be.
TEST(LeakBound, LiesJustAboveTheCountOfAllListsOfSlips) {
  const LeakBound bound = leak_bound({});
  double closest = 0;
  for (int doublings = 0; doublings < 27; ++doublings) {
    const double seconds = std::ldexp(1, doublings);
    const double slips = 76 + std::floor(seconds / 20), choices = (seconds * 125 + slips) * 144;
    const double bits =
        (std::lgamma(choices + 1) - std::lgamma(slips + 1) - std::lgamma(choices - slips + 1)) /
        M_LN2;
    const double share = bits / (bound.burst_bits + bound.bits_per_second * seconds);
    EXPECT_LE(share, 1) << seconds;
    closest = std::max(closest, share);
  }
  EXPECT_GT(closest, 0.999);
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
