#include "gateway/relay/passed_share.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

class PassedShares : public testing::Test {
 protected:
  // Each millisecond, one guest's own clients send one request, a second has one passed on, and a
  // third twenty. Returns how many of the third's are admitted.
  int flood_for(Duration span) {
    int admitted = 0;
    for (const RealTime end = now + span; now < end; now += 1ms) {
      share.count_direct({1}, now);
      EXPECT_TRUE(share.admit_passed({2}, now));
      for (int each = 0; each < 20; ++each) admitted += share.admit_passed({3}, now);
    }
    return admitted;
  }

  Duration wait{};
  RealTime now{1h};
  PassedShare share{[this] { return wait; }};
};

TEST_F(PassedShares, AFloodIsCutToWhatOwnClientsGetWhileThoseQueue) {
  wait = 100ms;
  flood_for(1s);
  EXPECT_EQ(flood_for(1s), 1000);
  wait = 0ms;
  flood_for(3s);
  EXPECT_EQ(flood_for(1s), 20'000);
}

TEST_F(PassedShares, AQuietGuestsBurstIsNotRefused) {
  wait = 100ms;
  flood_for(1s);
  for (int each = 0; each < 150; ++each) ASSERT_TRUE(share.admit_passed({4}, now)) << each;
}

TEST_F(PassedShares, AStallRefusesNothing) {
  wait = 100ms;
  EXPECT_EQ(flood_for(200ms), 4000);
  wait = 0ms;
  EXPECT_EQ(flood_for(1s), 20'000);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
// AdmissionControl refuses a guest's own clients once their wait has grown for 150 ms.
TEST_F(PassedShares, OpenBugAFloodIsCutBeforeOwnClientsAreRefused) {
  for (wait = 51ms; wait <= 200ms; wait += 1ms) flood_for(1ms);
  const int admitted = flood_for(50ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(admitted, 1000), "admitted");
}

}  // namespace
}  // namespace tercet::gateway
