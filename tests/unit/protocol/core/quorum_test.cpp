#include "protocol/core/quorum.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tercet::protocol
