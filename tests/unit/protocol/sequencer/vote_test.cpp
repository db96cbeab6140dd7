#include "protocol/sequencer/vote.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

constexpr Quorum kThree{0b0111};

Output reply(const char* bytes, Duration time = 1ms) {
  return {.id = 7, .at = at(time), .payload = SharedBytes(Bytes(bytes))};
}

TEST(OutputVote, PassesOnTheSecondIdenticalCopy) {
  OutputVote vote;
  EXPECT_FALSE(vote.cast(0, reply("yes"), kThree).passed);
  EXPECT_FALSE(vote.cast(0, reply("yes"), kThree).passed) << "the same seat again";
  EXPECT_TRUE(vote.cast(2, reply("yes"), kThree).passed);
}

TEST(OutputVote, HoldsDifferentCopiesUntilTheThirdNamesTheWrongOne) {
  OutputVote vote;
  vote.cast(0, reply("yes"), kThree);
  const auto second = vote.cast(1, reply("no"), kThree);
  EXPECT_TRUE(second.disputed && !second.passed);
  const auto third = vote.cast(2, reply("no"), kThree);
  EXPECT_TRUE(third.passed);
  EXPECT_EQ(third.outvoted, Slots(0b0001));
}

TEST(OutputVote, CopiesOfDifferentTimesAreNotIdentical) {
  OutputVote vote;
  vote.cast(0, reply("yes", 1ms), kThree);
  EXPECT_FALSE(vote.cast(1, reply("yes", 2ms), kThree).passed);
}

// Two faults are beyond the promise, which releases an output on two identical copies.
TEST(OutputVote, PassesWhatTwoSeatsGetWrongAlikeWhetherThereAreThreeOrFour) {
  for (const Quorum quorum : {kThree, Quorum{0b1111}}) {
    OutputVote vote;
    EXPECT_FALSE(vote.cast(2, reply("right"), quorum).passed);
    EXPECT_FALSE(vote.cast(0, reply("wrong"), quorum).passed) << "one fault alone";
    const auto second = vote.cast(1, reply("wrong"), quorum);
    EXPECT_TRUE(second.passed);
    EXPECT_EQ(second.outvoted, Slots(0b0100)) << "the disagreement is not hidden";
  }
}

}  // namespace
}  // namespace tercet::protocol
