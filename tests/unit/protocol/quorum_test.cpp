#include "protocol/core/quorum.h"

#include <gtest/gtest.h>

#include "protocol/sequencer/vote.h"
#include "times.h"

namespace tercet::protocol {
namespace {

constexpr Quorum kThree{0b0111};
constexpr Quorum kSwapping{0b0111, 0b1011};

TEST(Quorum, ReachesWhatTwoSeatsHave) {
  EXPECT_EQ(kThree.reached({9, 0, 0, 0}), 0u);
  EXPECT_EQ(kThree.reached({9, 5, 2, 0}), 5u);
  EXPECT_EQ(kThree.reached({9, 0, 0, 9}), 0u) << "a learner is no seat";
}

TEST(Quorum, DuringASwapMeetsEveryOldAndEveryNewMajority) {
  for (unsigned voters = 0; voters < 16; ++voters) {
    for (unsigned fenced = 0; fenced < 16; ++fenced) {
      const bool recovers = Quorum{0b0111}.met_by(fenced) || Quorum{0b1011}.met_by(fenced);
      if (kSwapping.met_by(voters) && recovers) {
        EXPECT_NE(voters & fenced, 0u);
      }
    }
  }
  EXPECT_TRUE(kSwapping.met_by(0b0011)) << "the staying seats need nobody else";
}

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

}  // namespace
}  // namespace tercet::protocol
