#include "gateway/core/triage.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

constexpr Triage::Queue kLongQueue{1s, 100};

class TriageTest : public testing::Test {
 protected:
  // Offers a request every `gap`, and returns the part refused.
  double refused(Duration length, Triage::Queue queue, Duration gap = 20us) {
    double offered = 0, admitted = 0;
    for (const RealTime end = now + length; now < end; now += gap, ++offered) {
      admitted += triage.admits(queue, now);
    }
    return 1 - admitted / offered;
  }

  Triage triage;
  RealTime now{1h};
};

TEST_F(TriageTest, AHiccupIsRiddenOut) { EXPECT_EQ(refused(400ms, kLongQueue), 0); }

TEST_F(TriageTest, HoweverLongTheQueueStandsSomeAreServed) {
  refused(1s, kLongQueue);
  EXPECT_NEAR(refused(3s, {1min, 100}), 0.75, 0.01);
}

TEST_F(TriageTest, AGuestIsNotRefusedForOthersCrowd) { EXPECT_EQ(refused(3s, {50ms, 20'000}), 0); }

TEST_F(TriageTest, AQuietGuestIsNeverRefused) { EXPECT_EQ(refused(1min, kLongQueue, 5ms), 0); }

TEST_F(TriageTest, ManyConnectionsMayQueueForLongerBeforeAnyIsRefused) {
  EXPECT_EQ(refused(3s, {500ms, 10'000}), 0);
  EXPECT_GT(refused(1s, {500ms, 100}), 0);
}

TEST_F(TriageTest, RefusalsEndWithTheQueueAndThenAllIsForgiven) {
  refused(3s, kLongQueue);
  EXPECT_EQ(refused(3s, {}), 0);
  EXPECT_EQ(refused(400ms, kLongQueue), 0);
}

}  // namespace
}  // namespace tercet::gateway
