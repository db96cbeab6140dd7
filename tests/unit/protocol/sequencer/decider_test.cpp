#include "protocol/sequencer/decider.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

constexpr Timing kAnchored{.tick = 2ms, .delay = 4ms, .grace = 25ms};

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

TEST(Decider, TwoOtherSeatsOfFourCannotDecideAnEarlierTime) {
  Decider decider(kAnchored);
  decider.note(batch(1, 10ms));
  decider.note(batch(2, 12ms));
  ASSERT_TRUE(decider.hear(0, {1, at(100ms)}) && decider.hear(1, {1, at(100ms)}));
  ASSERT_TRUE(decider.decide_next());
  ASSERT_TRUE(decider.hear(2, {2, at(12ms)}) && decider.hear(3, {2, at(12ms)}));
  EXPECT_EQ(decider.decide_next()->time, at(100ms));
}

TEST(Decider, AnOfferStandsUntilAGraceAfterTheNextEntry) {
  Decider decider(kAnchored);
  decider.hear_offer(0, {});
  EXPECT_FALSE(decider.decide_ahead({1}, at(9s)));
  decider.hear_offer(1, {});
  EXPECT_TRUE(decider.decide_ahead({1}, at(9s)));
  decider.note({.index = 1, .anchor = at(9s)});
  EXPECT_TRUE(decider.decide_ahead({2}, at(9s + kAnchored.grace)));
  decider.note({.index = 2, .anchor = at(9s + kAnchored.grace)});
  EXPECT_FALSE(decider.decide_ahead({3}, at(9s + kAnchored.grace + kAnchored.tick)));
}

}  // namespace
}  // namespace tercet::protocol
