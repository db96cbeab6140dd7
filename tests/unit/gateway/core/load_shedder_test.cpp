#include "gateway/core/load_shedder.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

constexpr LoadShedder::Queue kLongQueue{1s, 100};

class LoadShedderTest : public testing::Test {
 protected:
  // Offers a request every `gap`, and returns the part refused.
  double refused(Duration length, LoadShedder::Queue queue, Duration gap = 20us) {
    double offered = 0, admitted = 0;
    for (const RealTime end = now + length; now < end; now += gap, ++offered) {
      admitted += shedder.admits(queue, now);
    }
    return 1 - admitted / offered;
  }

  LoadShedder shedder;
  RealTime now{1h};
};

TEST_F(LoadShedderTest, AHiccupIsRiddenOut) { EXPECT_EQ(refused(400ms, kLongQueue), 0); }

TEST_F(LoadShedderTest, HoweverLongTheQueueStandsSomeAreServed) {
  refused(1s, kLongQueue);
  EXPECT_NEAR(refused(3s, {1min, 100}), 0.75, 0.01);
}

TEST_F(LoadShedderTest, AGuestIsNotRefusedForOthersCrowd) {
  EXPECT_EQ(refused(3s, {50ms, 20'000}), 0);
}

TEST_F(LoadShedderTest, AQuietGuestIsNeverRefused) { EXPECT_EQ(refused(1min, kLongQueue, 5ms), 0); }

TEST_F(LoadShedderTest, ManyConnectionsMayQueueForLongerBeforeAnyIsRefused) {
  EXPECT_EQ(refused(3s, {500ms, 10'000}), 0);
  EXPECT_GT(refused(1s, {500ms, 100}), 0);
}

TEST_F(LoadShedderTest, RefusalsEndWithTheQueueAndThenAllIsForgiven) {
  refused(3s, kLongQueue);
  EXPECT_EQ(refused(3s, {}), 0);
  EXPECT_EQ(refused(400ms, kLongQueue), 0);
}

}  // namespace
}  // namespace tercet::gateway
