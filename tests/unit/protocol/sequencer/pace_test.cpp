#include "protocol/meters/pace.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

TEST(Pace, AReplicaIsSlowByTheMeasureOfTheWorkThatItLagsIn) {
  const RealTime now;
  Pace pace;
  pace.advance(1, /*took=*/3ms, now);
  pace.advance(2, /*took=*/4s, now);
  EXPECT_FALSE(pace.is_slow(0, now + 100ms));
  EXPECT_TRUE(pace.is_slow(0, now + 200ms));
  EXPECT_FALSE(pace.is_slow(1, now + 900ms));
  EXPECT_TRUE(pace.is_slow(1, now + 1100ms));
  EXPECT_FALSE(pace.is_slow(2, now + 1h));
}

TEST(Pace, WorkOfUpTo600MillisecondsAllowsNoMoreThanTheUsualLag) {
  const RealTime now;
  Pace pace;
  pace.advance(1, /*took=*/600ms, now);
  EXPECT_FALSE(pace.is_slow(0, now + 150ms));
  EXPECT_TRUE(pace.is_slow(0, now + 151ms));
}

}  // namespace
}  // namespace tercet::protocol
