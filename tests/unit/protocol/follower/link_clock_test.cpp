#include "protocol/follower/link_clock.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

TEST(LinkClock, IsNotMovedByFramesThatAreLateInEitherDirection) {
  LinkClock clock;
  clock.observe({.sent_at = 5000ms}, RealTime(1001ms));
  clock.observe({.sent_at = 5100ms, .echo = 4001ms}, RealTime(1400ms));
  clock.observe({.sent_at = 5500ms, .echo = 4300ms}, RealTime(1501ms));
  EXPECT_EQ(clock.lead(), 3999ms);
}

TEST(LinkClock, FollowsAStepInEitherDirection) {
  LinkClock clock;
  clock.observe({.sent_at = 5000ms}, RealTime(1001ms));
  clock.observe({.sent_at = 5100ms, .echo = 1001ms}, RealTime(4101ms));
  EXPECT_EQ(clock.lead(), 1001ms);
  clock.observe({.sent_at = 9200ms, .echo = 1001ms}, RealTime(4201ms));
  EXPECT_EQ(clock.lead(), 4999ms);
}

}  // namespace
}  // namespace tercet::protocol
