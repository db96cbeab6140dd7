#include "controller/policy/gateway_policy.h"

#include "unit/controller/policy/paper_gateways.h"

namespace tercet::controller {
namespace {

using Cause = Handover::Cause;
using testing::ElementsAre;

TEST(GatewayShare, SaysHowFarIsTooFar) {
  const GatewayShare share({60, 3000}, 3);
  EXPECT_TRUE(share.is_too_light({9, 450}));
  EXPECT_FALSE(share.is_too_light({10, 500}));
  EXPECT_TRUE(share.has_too_many({40}));
  EXPECT_FALSE(share.has_too_many({39}));
  EXPECT_FALSE(GatewayShare({31}, 8).has_too_many({31}));
  EXPECT_TRUE(GatewayShare({2, 100'010}, 2).is_too_busy({1, 60'010}));
  EXPECT_FALSE(GatewayShare({2, 100'000}, 2).is_too_busy({1, 60'000}));
  EXPECT_FALSE(GatewayShare({2, 30'000}, 2).is_too_busy({1, 30'000}));
}

TEST(GatewayShare, WeighsAGatewayByItsGuestsOrByItsRequestsWhicheverIsMore) {
  const GatewayShare share({60, 90'000}, 3);
  EXPECT_EQ(share.weigh({5, 7000}), 5u);
  EXPECT_EQ(share.weigh({5, 30'000}), 20u);
  EXPECT_FALSE(share.is_too_light({1, 15'000}));
}

TEST_F(Gateways, TheIdlestIsChosenUnlessOneNearlyAsIdleHasMoreNeighbours) {
  add_guests(1, 1, 2000);
  add_guests(2, 1, 1000);
  add_guests(3, 1, 1050);
  EXPECT_EQ(chosen(), "g2");
  add_guest({1, 5, 6}, "acme", 3);
  EXPECT_EQ(chosen(), "g3");
  status_of(gateway(3)).leaving = true;
  EXPECT_EQ(chosen(), "g2");
}

TEST_F(Gateways, OneWithNoOtherTenantsGuestOnTheSeatsIsChosenThoughItIsBusier) {
  add_guest({1, 5, 6}, "rival", 1);
  add_guest({2, 7, 8}, "", 2);
  add_guests(3, 3, 1000);
  EXPECT_EQ(chosen(), "g3");
}

TEST_F(Gateways, TenantsShareOneRatherThanMakeAnotherBusy) {
  add_guest({1, 5, 6}, "rival", 1);
  add_guest({2, 7, 8}, "other", 1);
  add_guest({3, 4, 9}, "third", 2);
  add_guests(3, 2, 10'000);
  EXPECT_EQ(chosen(), "g2");
}

TEST_F(Gateways, TenantsShareOneRatherThanLeaveItToBeFilledUp) {
  add_guest({1, 5, 6}, "rival", 1);
  add_guests(2, 4);
  add_guests(3, 4);
  EXPECT_EQ(chosen(), "g1");
}

TEST_F(Gateways, OrphansOfTwoTenantsThatShareAHostPartWays) {
  const Guest& one = add_guest({1, 2, 3}, "acme");
  const Guest& other = add_guest({1, 4, 5}, "rival");
  status_of(gateway(1)).liveness = Liveness::kDown;
  hand_over_orphans();
  EXPECT_NE(one.assignment().gateway, other.assignment().gateway);
}

TEST_F(Gateways, ThoseBesideASeatAreLeftOutUnlessTheyAreMost) {
  set_gateway(1, "h1");
  EXPECT_EQ(chosen(), "g2");
  set_gateway(2, "h2");
  EXPECT_EQ(chosen(), "g1");
}

TEST_F(Gateways, AGuestIsHandedOverIfItsGatewayIsCutOffButNotTwiceInARow) {
  Guest& guest = add_guest({1, 2, 3});
  EXPECT_EQ(review_gateway(observe(), guest), std::nullopt);
  for (const int seat : {1, 2}) report(guest, seat, ReplicaState::kDown, 1s);
  EXPECT_EQ(review_gateway(observe(), guest), Handover(guest.id(), gateway(2), Cause::kCutOff));
  guest.epoch_since = now - 2s;
  EXPECT_EQ(review_gateway(observe(), guest), std::nullopt);
}

TEST_F(Gateways, OrphansEvenOutTheLoadOfThoseThatStay) {
  add_guests(1, 10);
  add_guests(2, 4);
  status_of(gateway(1)).liveness = Liveness::kDown;
  EXPECT_EQ(hand_over_orphans(), RealTime::max());
  EXPECT_THAT(counts(), ElementsAre(0, 7, 7));
}

TEST_F(Gateways, OrphansGoToTheirGatewaysSuccessor) {
  add_guests(1, 1);
  ++status_of(gateway(1)).incarnation;
  EXPECT_THAT(place_orphans(observe()).handovers,
              ElementsAre(Handover({1}, gateway(1), Cause::kGatewayRestarted)));
}

TEST_F(Gateways, OneThatHasJustComeIsGivenAllTheGuestsOfOneThatHasJustGone) {
  add_guests(1, 90);
  for (const int number : {1, 2}) status_of(gateway(number)).liveness = Liveness::kDown;
  status_of(gateway(1)).heard_at = now - 1s;
  status_of(gateway(3)).up_since = now;
  hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(0, 0, 90));
}

TEST_F(Gateways, AfterAnOutageHalfOfThemHaveRoomForEveryGuest) {
  dedicate_gateway(3, "bank");
  add_guests(1, 35);
  for (const int number : {1, 3}) status_of(gateway(number)) = {.liveness = Liveness::kDown};
  status_of(gateway(2)).up_since = now;
  hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(0, 35, 0));
}

TEST_F(Gateways, TheFirstAfterAnOutageIsGivenTwiceItsShareAndTheRestLater) {
  add_guests(1, 90);
  for (const int number : {1, 2}) {
    status_of(gateway(number)) = {.liveness = Liveness::kDown, .heard_at = now - 3s};
  }
  status_of(gateway(3)).up_since = now;
  const RealTime again_at = hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(30, 0, 60));
  ASSERT_EQ(again_at, now + 5s);
  now = again_at;
  hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(0, 0, 90));
}

// After a power cut the controller is new too, and its clock may have only just begun.
TEST_F(Gateways, ThatAControllerHasNeverHeardCountAsLongGone) {
  now = RealTime(1s);
  add_guests(1, 90);
  for (const int number : {1, 2}) status_of(gateway(number)) = {.liveness = Liveness::kDown};
  status_of(gateway(3)).up_since = now;
  hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(30, 0, 60));
}

TEST_F(Gateways, ADedicatedOneGetsItsTenantsGuestsHoweverBusyItIsAndNeverAnothers) {
  dedicate_gateway(3, "bank");
  add_guest({4, 5, 6}, "bank", 3).requests_per_second = 50'000;
  EXPECT_EQ(chosen("bank"), "g3");
  add_guests(1, 3);
  for (const int number : {1, 2}) status_of(gateway(number)).liveness = Liveness::kDown;
  EXPECT_EQ(chosen("acme"), "");
  EXPECT_EQ(chosen(""), "");
  hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(3, 0, 1));
}

}  // namespace
}  // namespace tercet::controller
