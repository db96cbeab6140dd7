#include "protocol/sequencer/vote.h"

#include <gtest/gtest-spi.h>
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

TEST(OutputVote, OpenBugPassesNothingThatTwoOfFourSeatsGetWrongAlike) {
  constexpr Quorum kFour{0b1111};
  OutputVote vote;
  ASSERT_FALSE(vote.cast(0, reply("wrong"), kFour).passed);
  const bool has_passed = vote.cast(1, reply("wrong"), kFour).passed;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_passed), "has_passed");
}

}  // namespace
}  // namespace tercet::protocol
