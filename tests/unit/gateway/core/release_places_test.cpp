#include "gateway/core/release_places.h"

#include <gtest/gtest.h>

#include <array>

namespace tercet::gateway {
namespace {

TEST(ReleasePlaces, FollowFromTheSecretAndTheStepAndThinOutTowardsTheEdges) {
  ReleasePlaces places({.seed = "a"}), again({.seed = "a"}), neighbour({.seed = "b"});
  std::array<int, 10> tenths{};
  int near_the_neighbour = 0;
  for (VirtualTime step; step < VirtualTime(50s); step += 5ms) {
    const Duration place = places.at(step);
    ASSERT_EQ(again.at(step), place);
    ++tenths.at(place * 10 / places.width());
    near_the_neighbour += std::chrono::abs(neighbour.at(step) - place) < 20us;
  }
  EXPECT_LT(tenths.front() + tenths.back(), 150);
  EXPECT_NEAR(tenths[4] + tenths[5], 4320, 200);
  EXPECT_LT(near_the_neighbour, 500);
}

TEST(ReleasePlaces, StayInsideAShortTick) {
  EXPECT_EQ(ReleasePlaces({.timing = {.tick = 1ms}}).width(), 400us);
}

}  // namespace
}  // namespace tercet::gateway
