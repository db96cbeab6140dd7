#include "protocol/meters/stall_meter.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

class Stall : public testing::Test {
 protected:
  void pass(bool is_slow, Duration time) {
    meter.observe(is_slow, now);
    now += time;
    meter.observe(is_slow, now);
  }

  StallMeter meter;
  RealTime now = RealTime(1h);
};

TEST_F(Stall, APacketThatIsLostThreeTimesEveryFifteenSecondsNeverLasts) {
  for (int n = 0; n < 100; ++n) {
    pass(true, 1450ms - kSlowLag);
    ASSERT_TRUE(meter.may_pass(1450ms, now));
    pass(false, 15s);
    ASSERT_FALSE(meter.has_lasted(now));
  }
}

TEST_F(Stall, APacketThatIsLostTwiceEveryFewSecondsNeverLasts) {
  for (int n = 0; n < 100; ++n) {
    pass(true, 620ms - kSlowLag);
    ASSERT_TRUE(meter.may_pass(620ms, now));
    pass(false, 5s);
    ASSERT_FALSE(meter.has_lasted(now));
  }
}

TEST_F(Stall, IsNotWaitedForOnceTheSeatIsNearlyDown) {
  pass(true, 1600ms - kSlowLag);
  EXPECT_FALSE(meter.may_pass(1600ms, now));
}

TEST_F(Stall, HasLastedIfTheSeatStaysALittleBehind) {
  pass(true, 3s);
  EXPECT_TRUE(meter.has_lasted(now));
  EXPECT_FALSE(meter.may_pass(2 * kSlowLag, now));
}

TEST_F(Stall, ShortOnesInARowAddUpUntilTheSeatKeepsUpAgain) {
  // Each pair adds 180 ms, so 16 would be too few.
  for (int n = 0; n < 17; ++n) {
    pass(true, 200ms);
    pass(false, 200ms);
  }
  EXPECT_TRUE(meter.has_lasted(now));
  EXPECT_FALSE(meter.has_lasted(now + 1s));
}

}  // namespace
}  // namespace tercet::protocol
