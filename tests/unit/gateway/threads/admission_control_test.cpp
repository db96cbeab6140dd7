#include "gateway/threads/admission_control.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

using enum AdmissionControl::Choice;

class AdmissionControlTest : public testing::Test {
 protected:
  static constexpr GuestId kFlooded{1};
  static constexpr GuestId kQuiet{2};
  static constexpr GuestId kBusy{3};

  AdmissionControlTest() { waiting.line_up(start); }

  // Offers a request on a connection of its own every `gap`, and returns the part refused.
  double refused(Duration length, const std::function<Duration(Duration elapsed)>& wait_after,
                 Duration gap = 100us, GuestId guest = kBusy) {
    double offered = 0, taken = 0;
    for (Duration elapsed{}; elapsed < length; elapsed += gap, now += gap, ++offered) {
      taken += ask(guest, ++connections, wait_after(elapsed)) == kTake;
    }
    return 1 - taken / offered;
  }
  // With a request that has waited as long as its guest's line.
  AdmissionControl::Choice ask(GuestId guest, uint64_t connection, Duration wait) {
    net::FairQueue::Member next{queue, net::party_of(guest)};
    next.line_up(now - wait);
    return admission.choose(guest, {{connection, now - wait}}, now);
  }
  // More requests at once than are spared.
  void flood(RealTime time, const AdmissionControl::Caller& caller) {
    for (int request = 0; request < 250; ++request) admission.choose(kFlooded, caller, time);
  }
  static auto always(Duration wait) {
    return [wait](Duration) { return wait; };
  }

  const RealTime start{1h};
  RealTime now = start;
  uint64_t connections = 0;
  const AdmissionControl::Caller regular{{.time = start}};
  const AdmissionControl::Caller newcomer{{.time = start, .opens_connection = true}};
  net::FairQueue queue;
  net::FairQueue::Member waiting{queue, net::party_of(kFlooded)};
  AdmissionControl admission{queue};
};

TEST_F(AdmissionControlTest, OnlyAFloodedGuestsNewConnectionsAreTurnedAway) {
  flood(start + 100ms, regular);
  EXPECT_EQ(admission.choose(kFlooded, newcomer, start + 100ms), kTake);
  EXPECT_EQ(admission.choose(kFlooded, newcomer, start + 500ms), kRefuseAndClose);
  EXPECT_EQ(admission.choose(kFlooded, regular, start + 500ms), kTake);
  EXPECT_EQ(admission.choose(kQuiet, newcomer, start + 500ms), kTake);
}

TEST_F(AdmissionControlTest, AGuestWithFewRequestsGetsNewConnectionsHoweverLongItWaits) {
  for (now += 1s; now < start + 1min; now += 5ms) {
    ASSERT_EQ(admission.choose(kFlooded, newcomer, now), kTake);
  }
}

TEST_F(AdmissionControlTest, TheQueueThatAStallLeavesBehindRefusesNothing) {
  EXPECT_EQ(refused(4s, [](Duration elapsed) { return 1s - elapsed / 4; }), 0);
}

TEST_F(AdmissionControlTest, InAStandingQueueJustThoseThatWaitedTooLongAreRefused) {
  const auto swinging = [](Duration elapsed) { return elapsed % 10ms < 2ms ? 130ms : 110ms; };
  refused(1s, swinging);
  EXPECT_NEAR(refused(3s, swinging), 0.19, 0.015);  // A fifth, less up to 200 a second.
}

TEST_F(AdmissionControlTest, HoweverLongTheQueueStandsThreeInFourAreServed) {
  refused(1s, always(1min));
  EXPECT_NEAR(refused(3s, always(1min)), 0.25, 0.01);
}

TEST_F(AdmissionControlTest, HalfAreServedEvenIfEachRefusalIsSharedByAPipeline) {
  refused(1s, always(1min));
  constexpr int kPipelines = 10'000, kDepth = 16;
  int taken = 0;
  for (int pipeline = 0; pipeline < kPipelines; ++pipeline, now += 1ms) {
    ++connections;
    for (int each = 0; each < kDepth; ++each) taken += ask(kBusy, connections, 300ms) == kTake;
  }
  EXPECT_GE(taken, kPipelines * kDepth / 2);
  EXPECT_LT(taken, kPipelines * kDepth * 3 / 4);
}

TEST_F(AdmissionControlTest, AGuestWithFewRequestsIsNeverRefused) {
  EXPECT_EQ(refused(1min, always(1s), 5ms), 0);
}

TEST_F(AdmissionControlTest, AGuestIsNotRefusedForAnothersQueue) {
  refused(1s, always(1s), 100us, kQuiet);
  EXPECT_EQ(refused(1s, always(40ms)), 0);
}

TEST_F(AdmissionControlTest, ARefusedConnectionRestsAndWhatItSendsMeanwhileSharesTheRefusal) {
  refused(1s, always(100ms));
  while (ask(kBusy, 0, 200ms) == kTake) now += 100us;
  const RealTime until = now - 200ms + AdmissionControl::kRest;
  now = until - 1ms;
  EXPECT_EQ(ask(kBusy, 0, 0ms), kRefuseLate);
  EXPECT_EQ(admission.rest_ends(kBusy, 0), until);
  EXPECT_EQ(ask(kQuiet, 0, 0ms), kTake);
  now = until;
  EXPECT_EQ(ask(kBusy, 0, 0ms), kTake);
}

TEST_F(AdmissionControlTest, RefusalsEndWithTheQueueAndThenAllIsForgiven) {
  EXPECT_GT(refused(3s, always(1s)), 0);
  EXPECT_EQ(refused(3s, always(0ms)), 0);
  EXPECT_EQ(refused(100ms, always(1s)), 0);
}

TEST_F(AdmissionControlTest, TheLastPlacesAreKeptForGuestsThatAreNotFlooded) {
  AdmissionControl::Caller last = newcomer;
  last.port_is_nearly_full = true;
  EXPECT_EQ(admission.choose(kFlooded, last, start + 100ms), kRefuseAndClose);
  EXPECT_EQ(admission.choose(kQuiet, last, start + 100ms), kTake);
}

TEST_F(AdmissionControlTest, AClientThatClosedItsSideIsServedUnlessItHasWaitedLong) {
  AdmissionControl::Caller gone = regular;
  gone.has_ended = true;
  EXPECT_EQ(admission.choose(kQuiet, gone, start + 10ms), kTake);
  EXPECT_EQ(admission.choose(kQuiet, gone, start + 1s), kRefuseAndClose);
}

TEST_F(AdmissionControlTest, TurningConnectionsAwayPutsTheNextOnesBehindOtherWork) {
  net::FairQueue::Member listener{queue, net::Party::kUnidentified};
  listener.line_up(start);
  const AdmissionControl::Caller gone{.arrival = regular.arrival, .has_ended = true};
  flood(start + 1s, gone);  // Which is charged nothing.
  admission.choose(kFlooded, newcomer, start + 1s);
  EXPECT_TRUE(admission.is_crowded(start + 1s));
  EXPECT_FALSE(admission.is_crowded(start + 2s));
  for (int request = 0; request < 10; ++request) {
    ASSERT_EQ(&queue.take(), &waiting);
    queue.charge(10us);
    waiting.line_up(start);
  }
}

}  // namespace
}  // namespace tercet::gateway
