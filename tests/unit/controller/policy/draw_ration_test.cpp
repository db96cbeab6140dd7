#include "controller/policy/draw_ration.h"

#include <gtest/gtest.h>

namespace tercet::controller {
namespace {

// Takes every draw as soon as there is one.
int draws_within(Duration time, size_t guests) {
  DrawRation ration;
  int draws = 0;
  for (RealTime now; now <= RealTime(time); now += 1s) {
    for (; ration.has_one(now); ++draws) ration.charge(guests, now);
  }
  return draws;
}

TEST(DrawRation, IsEightAndThenOneInTenMinutes) {
  EXPECT_EQ(draws_within(9min, 1), 8);
  EXPECT_EQ(draws_within(1h, 1), 8 + 6);
  EXPECT_EQ(draws_within(1h, 6), 8 + 6);
}

TEST(DrawRation, GrowsByOneAnHourForEachGuest) {
  EXPECT_EQ(draws_within(1h, 100) - draws_within(0s, 100), 100);
}

}  // namespace
}  // namespace tercet::controller
