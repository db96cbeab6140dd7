#include "protocol/core/median.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "protocol/follower/link_clock.h"
#include "protocol/sequencer/decider.h"
#include "times.h"

namespace tercet::protocol {
namespace {

constexpr Timing kAnchored{.tick = 2ms, .delay = 4ms, .grace = 25ms};
constexpr Timing kPaper{.rule = TimingRule::kPaper, .tick = 2ms, .delay = 4ms};

TEST(Proposal, IsTheAnchorUpToGraceBehind) {
  EXPECT_EQ(propose(kAnchored, at(104ms), at(100ms), 0ms), at(104ms));
  EXPECT_EQ(propose(kAnchored, at(104ms), at(125ms), 25ms), at(104ms));
}

TEST(Proposal, BeyondGraceIsTheFirstTickThatCanBeMet) {
  EXPECT_EQ(propose(kAnchored, at(104ms), at(127ms), 0ms), at(132ms));
  EXPECT_EQ(propose(kAnchored, at(104ms), at(100ms), 41ms), at(146ms));
}

TEST(Proposal, IsNeverBeforeTheAnchorWhateverTheClockSays) {
  EXPECT_EQ(propose(kAnchored, at(104ms), at(-1h), 0ms), at(104ms));
  EXPECT_EQ(propose(kPaper, at(104ms), at(-1h), 0ms), at(104ms));
}

TEST(Proposal, ByThePapersRuleIsOwnTimePlusAConstant) {
  EXPECT_EQ(propose(kPaper, at(104ms), at(100'123us), 0ms), at(104'123us));
}

TEST(Median, IsTheMiddleOfThreeInEveryOrder) {
  std::array times{at(1ms), at(2ms), at(3ms)};
  do {
    EXPECT_EQ(median(kAnchored, times), at(2ms));
  } while (std::ranges::next_permutation(times).found);
}

TEST(Median, IsKnownFromAnEqualPairAndFromNothingLess) {
  EXPECT_EQ(median(kAnchored, std::array{at(5ms), at(5ms)}), at(5ms));
  EXPECT_FALSE(median(kAnchored, std::array{at(5ms), at(7ms)}));
  EXPECT_FALSE(median(kAnchored, std::array{at(5ms)}));
}

TEST(Median, ByThePapersRuleWaitsForAllThree) {
  EXPECT_FALSE(median(kPaper, std::array{at(5ms), at(5ms)}));
}

TEST(OutputTick, IsTheTickAfterTheOutputsVirtualTime) {
  EXPECT_EQ(output_tick(kAnchored, at(104ms)), at(106ms));
  EXPECT_EQ(output_tick(kAnchored, at(105'999us)), at(106ms));
}

Entry batch(Index index, Duration anchor) {
  return {.index = index, .anchor = at(anchor), .inputs = SharedBytes(Bytes("input"))};
}

TEST(Decider, DecidesBatchesInOrder) {
  Decider decider(kAnchored);
  decider.note(batch(1, 10ms));
  decider.note(batch(2, 90ms));
  ASSERT_TRUE(decider.hear(0, {1, at(10ms)}) && decider.hear(0, {2, at(90ms)}));
  ASSERT_TRUE(decider.hear(1, {1, at(50ms)}) && decider.hear(1, {2, at(90ms)}));
  EXPECT_FALSE(decider.decide_next());

  ASSERT_TRUE(decider.hear(2, {1, at(40ms)}));
  EXPECT_EQ(decider.decide_next()->time, at(40ms));
  EXPECT_EQ(decider.decide_next()->time, at(90ms));
}

TEST(Decider, ANewSeatMayNotProposeBeforeTheLastDecision) {
  Decider decider(kAnchored);
  decider.note(batch(1, 10ms));
  decider.note(batch(2, 12ms));
  ASSERT_TRUE(decider.hear(0, {1, at(100ms)}) && decider.hear(1, {1, at(100ms)}));
  ASSERT_TRUE(decider.decide_next());

  decider.close(1);
  decider.open(1, HostId{"h4"});
  EXPECT_FALSE(decider.hear(1, {2, at(12ms)}));
}

TEST(LinkClock, IsNotMovedByFramesThatAreLateInEitherDirection) {
  LinkClock clock;
  clock.observe({.sent_at = 5000ms}, RealTime(1001ms));
  clock.observe({.sent_at = 5100ms, .echo = 4001ms}, RealTime(1400ms));
  clock.observe({.sent_at = 5500ms, .echo = 4300ms}, RealTime(1501ms));
  EXPECT_EQ(clock.lead(), 3999ms);
}

TEST(LinkClock, FollowsAStepInEitherDirection) {
  LinkClock clock;
  clock.observe({.sent_at = 5000ms}, RealTime(1001ms));
  clock.observe({.sent_at = 5100ms, .echo = 1001ms}, RealTime(4101ms));
  EXPECT_EQ(clock.lead(), 1001ms);
  clock.observe({.sent_at = 9200ms, .echo = 1001ms}, RealTime(4201ms));
  EXPECT_EQ(clock.lead(), 4999ms);
}

}  // namespace
}  // namespace tercet::protocol
