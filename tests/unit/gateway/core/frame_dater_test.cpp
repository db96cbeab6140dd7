#include "gateway/core/frame_dater.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

// The host's clock is 100 ms ahead of the gateway's, and the last frame took 1 ms.
class DatingFrames : public testing::Test {
 protected:
  DatingFrames() { EXPECT_EQ(dater.date(102ms, std::nullopt, RealTime(3ms)), RealTime(3ms)); }

  FrameDater dater;
};

TEST_F(DatingFrames, AnOlderFrameIsNotDatedByTheNewest) {
  EXPECT_EQ(dater.date(110ms, RealTime(8ms), RealTime(14ms)), RealTime(11ms));
  EXPECT_EQ(dater.date(111ms, RealTime(8ms), RealTime(14ms)), RealTime(12ms));
}

TEST_F(DatingFrames, AHostCannotClaimATimeAtWhichItsFrameHadNotCome) {
  EXPECT_EQ(dater.date(103ms, RealTime(8ms), RealTime(14ms)), RealTime(8ms));
  EXPECT_EQ(dater.date(900ms, RealTime(8ms), RealTime(14ms)), RealTime(14ms));
}

// Without a stamp from the kernel the two bounds are readings of the clock, in either order.
TEST_F(DatingFrames, NoFrameIsDatedAfterTheLatestEvenIfTheEarliestIs) {
  EXPECT_EQ(dater.date(103ms, RealTime(15ms), RealTime(14ms)), RealTime(14ms));
}

TEST_F(DatingFrames, ANetworkThatSlowsDownIsFollowed) {
  EXPECT_EQ(dater.date(110ms, std::nullopt, RealTime(14ms)), RealTime(14ms));
  EXPECT_EQ(dater.date(118ms, RealTime(16ms), RealTime(23ms)), RealTime(22ms));
}

TEST(FrameDater, TheFirstFramesOfALinkHaveOnlyTheKernelsDate) {
  EXPECT_EQ(FrameDater().date(110ms, RealTime(8ms), RealTime(14ms)), RealTime(14ms));
}

}  // namespace
}  // namespace tercet::gateway
