#include "gateway/threads/intake_limit.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

TEST(IntakeLimit, ARestThatLastsGivesWayToRefusalsUntilTheCoreHasABreak) {
  IntakeLimit limit;
  RealTime now{1h};
  const auto stay_behind = [&](Duration span) {
    for (const RealTime end = now + span; now < end; now += 8ms) limit.note(0, {1s}, now);
  };
  stay_behind(900ms);
  EXPECT_EQ(limit.per_tick(), 0u);
  EXPECT_FALSE(limit.refuses());
  stay_behind(200ms);
  EXPECT_GT(limit.per_tick(), 0u);
  EXPECT_TRUE(limit.refuses());
  limit.note(0, {}, now);
  EXPECT_FALSE(limit.refuses());
  stay_behind(100ms);
  EXPECT_FALSE(limit.refuses());
}

}  // namespace
}  // namespace tercet::gateway
