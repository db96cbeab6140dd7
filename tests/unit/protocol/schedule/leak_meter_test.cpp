#include "protocol/schedule/leak_meter.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/times.h"

namespace tercet::protocol {
namespace {

double cost_of_close_try(int position) {
  LeakMeter meter;
  for (int before = 1; before < position; ++before) meter.on_try(before % 2 == 0 ? 0 : 2, {});
  meter.on_try(3, {});
  meter.on_try(1, {});
  return meter.count({}).bits();
}

TEST(LeakMeter, ChargesATryWithOneCopyByItsPositionAmongTheCloseOnes) {
  EXPECT_EQ(cost_of_close_try(1), 1.5);
  EXPECT_EQ(cost_of_close_try(3), 3.5);
  EXPECT_EQ(cost_of_close_try(100), 13.5);
}

// Kraft's inequality. Otherwise a sender could tell more than it is charged.
TEST(LeakMeter, ChargesNoLessThanAPositionCanTell) {
  double sum = 0;
  for (int position = 1; position < 4096; ++position)
    sum += std::exp2(-cost_of_close_try(position));
  EXPECT_LT(sum, 1);
}

TEST(LeakMeter, PaysOffTwoBitsAMinute) {
  LeakMeter meter;
  for (int tries = 0; tries < 4; ++tries) meter.on_try(1, at(1h));
  EXPECT_EQ(meter.count(at(1h)).bits_owed(), 6);
  EXPECT_EQ(meter.count(at(1h + 1min)).bits_owed(), 4);
  EXPECT_EQ(meter.count(at(2h)).bits_owed(), 0);
  EXPECT_EQ(meter.count(at(2h)).bits(), 6);
}

}  // namespace
}  // namespace tercet::protocol
