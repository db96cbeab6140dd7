#include "protocol/sequencer/stall_meter.h"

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

TEST_F(Stall, APacketThatIsLostTwiceEveryFewSecondsNeverLasts) {
  for (int n = 0; n < 100; ++n) {
    pass(true, 620ms - kSlowLag);
    ASSERT_TRUE(meter.may_pass());
    pass(false, 5s);
    ASSERT_FALSE(meter.has_lasted(now));
  }
}

TEST_F(Stall, HasLastedLongBeforeTheSeatIsDown) {
  pass(true, kMaxGap / 2 - kSlowLag);
  EXPECT_TRUE(meter.has_lasted(now));
  EXPECT_FALSE(meter.may_pass());
}

TEST_F(Stall, ShortOnesInARowAddUpUntilTheSeatKeepsUpAgain) {
  for (int n = 0; n < 4; ++n) {
    pass(true, 200ms);
    pass(false, 200ms);
  }
  EXPECT_TRUE(meter.has_lasted(now));
  EXPECT_FALSE(meter.has_lasted(now + 1s));
}

}  // namespace
}  // namespace tercet::protocol
