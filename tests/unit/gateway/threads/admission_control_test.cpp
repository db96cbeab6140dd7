#include "gateway/threads/admission_control.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

using enum AdmissionControl::Choice;

class AdmissionControlTest : public testing::Test {
 protected:
  static constexpr GuestId kFlooded{1};
  static constexpr GuestId kQuiet{2};

  AdmissionControlTest() { waiting.line_up(start); }

  const RealTime start{1h};
  const AdmissionControl::Caller regular{{.time = start}};
  const AdmissionControl::Caller newcomer{{.time = start, .opens_connection = true}};
  net::FairQueue queue;
  net::FairQueue::Member waiting{queue, net::party_of(kFlooded)};
  AdmissionControl admission{queue};
};

TEST_F(AdmissionControlTest, OnlyAFloodedGuestsNewConnectionsAreTurnedAway) {
  EXPECT_EQ(admission.choose(kFlooded, newcomer, start + 100ms), kTake);
  EXPECT_EQ(admission.choose(kFlooded, newcomer, start + 500ms), kRefuseAndClose);
  EXPECT_EQ(admission.choose(kFlooded, regular, start + 500ms), kTake);
  EXPECT_EQ(admission.choose(kQuiet, newcomer, start + 500ms), kTake);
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
