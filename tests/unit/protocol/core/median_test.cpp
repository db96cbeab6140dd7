#include "protocol/core/median.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "support/times.h"

namespace tercet::protocol {
namespace {

constexpr Timing kAnchored{.tick = 2ms, .delay = 4ms, .grace = 25ms};
constexpr Timing kPaper{.rule = TimingRule::kPaper, .tick = 2ms, .delay = 4ms};

TEST(Proposal, IsTheAnchorUpToGraceBehind) {
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(100ms), 0ms}), at(104ms));
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(125ms), 25ms}), at(104ms));
}

TEST(Proposal, BeyondGraceIsTheFirstTimeThatCanBeMetOnAGridAsCoarseAsItIsLate) {
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(127ms), 0ms}), at(144ms));
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(100ms), 41ms}), at(160ms));
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(100ms), 56ms}), at(160ms));
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(60s), 0ms}), at(60'160ms));
}

TEST(Proposal, HasAsMuchMoreGraceAsItsRungAddsToTheDeadline) {
  const Duration more = wait_on(kAnchored, 2);
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(125ms + more), 0ms, {.rung = 2}}), at(104ms));
  EXPECT_GT(propose(kAnchored, {at(104ms), at(126ms + more), 0ms, {.rung = 2}}), at(126ms + more));
}

TEST(Proposal, IsNeverBeforeTheAnchorWhateverTheClockSays) {
  EXPECT_EQ(propose(kAnchored, {at(104ms), at(-1h), 0ms}), at(104ms));
  EXPECT_EQ(propose(kPaper, {at(104ms), at(-1h), 0ms}), at(104ms));
}

TEST(Proposal, ByThePapersRuleIsOwnTimePlusAConstant) {
  EXPECT_EQ(propose(kPaper, {at(104ms), at(100'123us), 0ms}), at(104'123us));
}

TEST(Median, IsTheMiddleOfThreeInEveryOrder) {
  std::array times{at(1ms), at(2ms), at(3ms)};
  do {
    EXPECT_EQ(median(kAnchored, times), at(2ms));
  } while (std::ranges::next_permutation(times).found);
}

TEST(Median, OfFourIsThatOfTheEarliestThree) {
  EXPECT_EQ(median(kAnchored, std::array{at(4ms), at(3ms), at(2ms), at(1ms)}), at(2ms));
}

TEST(Median, IsKnownFromAnEqualPairAndFromNothingLess) {
  EXPECT_EQ(median(kAnchored, std::array{at(5ms), at(5ms)}), at(5ms));
  EXPECT_FALSE(median(kAnchored, std::array{at(5ms), at(7ms)}));
  EXPECT_FALSE(median(kAnchored, std::array{at(5ms)}));
}

TEST(Median, ByThePapersRuleWaitsForAllThree) {
  EXPECT_FALSE(median(kPaper, std::array{at(5ms), at(5ms)}));
}

TEST(Median, OfAnUnprotectedGuestIsItsOneProposal) {
  EXPECT_EQ(median({.rule = TimingRule::kNone}, std::array{at(5ms)}), at(5ms));
}

TEST(MedianDeathTest, OfMoreProposalsThanSeatsStopsTheProcess) {
  const std::array five{at(1ms), at(2ms), at(3ms), at(4ms), at(5ms)};
  EXPECT_DEATH(median(kAnchored, five), "seats");
  EXPECT_DEATH(median({.rule = TimingRule::kNone}, std::span(five).first(kSeats)), "seats");
}

TEST(OutputTick, IsTheTickAfterTheOutputsVirtualTime) {
  EXPECT_EQ(output_tick(kAnchored, at(104ms)), at(106ms));
  EXPECT_EQ(output_tick(kAnchored, at(105'999us)), at(106ms));
}

}  // namespace
}  // namespace tercet::protocol
