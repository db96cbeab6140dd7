#include "protocol/meters/overload.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

class Overloads : public testing::Test {
 protected:
  bool refuses_after(Duration span, Duration queue) {
    for (const RealTime end = now + span; now < end; now += 10ms) overload.observe(queue, now);
    return overload.should_refuse(now);
  }

  Overload overload;
  RealTime now;
};

TEST_F(Overloads, APassingQueueIsRiddenOut) {
  EXPECT_FALSE(refuses_after(400ms, 400ms));
  EXPECT_FALSE(refuses_after(10ms, 0ms));
  EXPECT_FALSE(refuses_after(400ms, 400ms));
}

TEST_F(Overloads, AStandingQueueIsKeptShortUntilTheLoadHasGone) {
  EXPECT_TRUE(refuses_after(600ms, 100ms));
  EXPECT_FALSE(refuses_after(100ms, 50ms));
  EXPECT_TRUE(refuses_after(10ms, 100ms));

  EXPECT_FALSE(refuses_after(3s, 0ms));
  EXPECT_FALSE(refuses_after(10ms, 100ms));
}

}  // namespace
}  // namespace tercet::protocol
