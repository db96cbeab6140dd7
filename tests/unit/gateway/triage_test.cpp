#include "gateway/triage.h"

#include <gtest/gtest.h>

#include <map>

namespace tercet::gateway {
namespace {

constexpr GuestId kLoud{1}, kQuiet{2};
constexpr Triage::Queue kLongQueue{1s, 100};

class TriageTest : public testing::Test {
 protected:
  using Tally = std::map<Admission, int>;

  // Each millisecond the quiet guest sends one small request, and the loud one `count` of `bytes`.
  void offer(Duration length, Triage::Queue queue, int count = 50, size_t bytes = 500) {
    loud = quiet = {};
    for (const RealTime end = now + length; now < end; now += 1ms) {
      ++quiet[triage.admit(kQuiet, 500, queue, now)];
      for (int sent = 0; sent < count; ++sent) ++loud[triage.admit(kLoud, bytes, queue, now)];
    }
  }

  Triage triage;
  RealTime now{1h};
  Tally loud, quiet;
};

TEST_F(TriageTest, AHiccupIsRiddenOut) {
  offer(400ms, kLongQueue);
  EXPECT_EQ(loud.size(), 1);
  EXPECT_GT(loud[Admission::kWelcome], 0);
}

TEST_F(TriageTest, AStandingQueueCostsOnlyTheGuestThatCausesIt) {
  offer(3s, kLongQueue);
  EXPECT_EQ(quiet, (Tally{{Admission::kWelcome, 3000}}));
  offer(1s, kLongQueue);
  EXPECT_EQ(loud[Admission::kWelcome], 0);
  EXPECT_GT(loud[Admission::kRefused], 30'000);
  EXPECT_GT(loud[Admission::kTolerated], 10'000) << "however long the queue, some are served";
}

TEST_F(TriageTest, AQuietGuestIsNotRefusedForBeingAllThatIsRead) {
  offer(1s, kLongQueue);
  for (int i = 0; i < 1000; ++i, now += 10ms) {
    ASSERT_EQ(triage.admit(GuestId{3}, 500, kLongQueue, now), Admission::kWelcome);
  }
}

TEST_F(TriageTest, LargeRequestsCountForMore) {
  offer(3s, kLongQueue, 1, 1 << 20);
  EXPECT_GT(loud[Admission::kRefused], 1000);
  EXPECT_EQ(quiet[Admission::kRefused], 0);
}

TEST_F(TriageTest, ManyConnectionsMayQueueForLongerBeforeAnyIsRefused) {
  offer(3s, {500ms, 10'000});
  EXPECT_EQ(loud[Admission::kRefused], 0);
  EXPECT_GT(loud[Admission::kTolerated], 0);
  offer(1s, {500ms, 100});
  EXPECT_GT(loud[Admission::kRefused], 0);
}

TEST_F(TriageTest, RefusalsEndWithTheQueueAndThenAllIsForgiven) {
  offer(3s, kLongQueue);
  offer(50ms, {});
  offer(2s, {});
  EXPECT_EQ(loud[Admission::kRefused], 0);
  offer(1s, {});
  EXPECT_EQ(loud, (Tally{{Admission::kWelcome, 50'000}}));
}

}  // namespace
}  // namespace tercet::gateway
