#include "controller/policy/gateway_policy.h"

#include "controller/policy/gateway_rebalancer.h"
#include "unit/controller/policy/paper_cluster.h"

namespace tercet::controller {
namespace {

using Cause = Handover::Cause;
using testing::ElementsAre;

class Gateways : public testing::Test, protected PaperCluster {
 protected:
  Gateways() : PaperCluster(3) {}

  // They share no host with each other, or with h1 to h3.
  void add_guests(int on, int count, uint32_t requests_per_second = 0) {
    for (int n = 0; n < count; ++n) {
      const int first = 10 + 3 * static_cast<int>(guests.size());
      add_guest({first, first + 1, first + 2}, "acme", on).requests_per_second =
          requests_per_second;
    }
  }
  std::string chosen(const Tenant& tenant = "acme") {
    return choose_gateway(observe(), tenant, {{host(1)}, {host(2)}, {host(3)}})
        .value_or(GatewayId{})
        .value;
  }
  std::vector<size_t> counts() {
    const Observation seen = observe();
    std::vector<size_t> all;
    for (const auto& [id, record] : seen.gateways) all.push_back(seen.load_of(id).guests);
    return all;
  }
  GuestId first_guest_on(int on) const {
    for (const auto& [id, guest] : guests) {
      if (guest.assignment().gateway == gateway(on)) return id;
    }
    return {};
  }
  void stop(GuestId guest) {
    fleet.erase(guest);
    guests.erase(guest);
  }
  RealTime hand_over_orphans() {
    const OrphanPlan plan = place_orphans(observe());
    for (const Handover& handover : plan.handovers) move(handover.guest, handover.to);
    return plan.ask_again_at;
  }
  // Makes each move at once, and returns how many there were.
  size_t rebalance_for(Duration duration) {
    size_t moves = 0;
    for (const RealTime end = now + duration; now < end; now += 25ms) {
      for (const auto& [guest, to] : rebalancer.poll(observe(), 0)) {
        move(guest, to);
        ++moves;
      }
    }
    return moves;
  }

  GatewayRebalancer rebalancer{[lot = uint64_t{0}]() mutable { return lot += 7919; }};
};

TEST(GatewayShare, SaysHowFarIsTooFar) {
  EXPECT_TRUE(has_too_few(9, share_of(60, 3)));
  EXPECT_FALSE(has_too_few(10, share_of(60, 3)));
  EXPECT_TRUE(has_too_many(40, share_of(60, 3)));
  EXPECT_FALSE(has_too_many(39, share_of(60, 3)));
  EXPECT_FALSE(has_too_many(31, share_of(31, 8)));
  EXPECT_TRUE(is_too_busy(60'010, share_of(60'010 + 40'000, 2)));
  EXPECT_FALSE(is_too_busy(60'000, share_of(60'000 + 40'000, 2)));
  EXPECT_FALSE(is_too_busy(30'000, share_of(30'000, 2)));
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

TEST_F(Gateways, AGuestThatWouldMeetAnotherTenantThereIsShedLast) {
  Guest& busiest = add_guest({1, 2, 3});
  busiest.requests_per_second = 6000;
  add_guest({1, 4, 5}, "rival", 3);
  add_guests(1, 7, 5000);
  add_guests(2, 1, 5000);
  EXPECT_GT(rebalance_for(10s), 0u);
  EXPECT_NE(busiest.assignment().gateway, gateway(3));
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

TEST_F(Gateways, OneThatHasJustComeIsGivenTwiceItsShareAndTheRestLater) {
  add_guests(1, 90);
  for (const int number : {1, 2}) status_of(gateway(number)).liveness = Liveness::kDown;
  status_of(gateway(3)).up_since = now;
  const RealTime again_at = hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(30, 0, 60));
  ASSERT_EQ(again_at, now + 5s);
  now = again_at;
  hand_over_orphans();
  EXPECT_THAT(counts(), ElementsAre(0, 0, 90));
}

TEST_F(Gateways, OneThatComesWithTooFewIsFilledUpOnceItHasStayed) {
  add_guests(1, 40);
  add_guests(2, 20);
  rebalancer.on_gateway_changed(observe(), gateway(3));
  EXPECT_EQ(rebalance_for(5s), 0u);
  EXPECT_EQ(rebalance_for(525ms), 10u);
  rebalance_for(1s);
  EXPECT_THAT(counts(), ElementsAre(20, 20, 20));
}

TEST_F(Gateways, AGuestThatStartsOnOneThatHasComeAndSoonStopsIsMadeUpFor) {
  add_guests(1, 6);
  add_guests(2, 6);
  rebalancer.on_gateway_changed(observe(), gateway(3));
  add_guests(3, 1);
  const GuestId visitor = first_guest_on(3);
  EXPECT_EQ(rebalance_for(6s), 3u);
  stop(visitor);
  rebalance_for(1100ms);
  EXPECT_THAT(counts(), ElementsAre(4, 4, 4));
}

TEST_F(Gateways, DrawnGuestsThatSoonStopAreMadeUpForButNotForEver) {
  add_guests(1, 60);
  add_guests(2, 60);
  rebalancer.on_gateway_changed(observe(), gateway(3));
  EXPECT_EQ(rebalance_for(11s), 40u);
  for (int round = 0; round < 7; ++round) {
    for (int n = 0; n < 3; ++n) stop(first_guest_on(3));
    EXPECT_EQ(rebalance_for(2s), round < 5 ? 2u : 0u) << round;
  }
}

TEST_F(Gateways, AGuestThatLeavesOneThatWasFilledUpIsNotMadeUpFor) {
  add_guests(1, 6);
  add_guests(2, 6);
  rebalancer.on_gateway_changed(observe(), gateway(3));
  EXPECT_EQ(rebalance_for(6s), 4u);
  move(first_guest_on(3), gateway(1));
  EXPECT_EQ(rebalance_for(1min), 0u);
}

TEST_F(Gateways, OneThatStaysTooBusyShedsGuestsToTheIdlest) {
  add_guests(1, 8, 5000);
  add_guests(2, 1, 5000);
  EXPECT_EQ(rebalance_for(4s), 0u);
  rebalance_for(10s);
  EXPECT_THAT(counts(), ElementsAre(4, 1, 4));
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

TEST_F(Gateways, ADedicatedOneIsNeitherFilledUpNorShedToNorEmptied) {
  dedicate_gateway(2, "idle");
  dedicate_gateway(3, "bank");
  add_guests(1, 8, 5000);
  for (const int first : {100, 103, 106})
    add_guest({first, first + 1, first + 2}, "bank", 3).requests_per_second = 30'000;
  for (const int number : {1, 2, 3}) rebalancer.on_gateway_changed(observe(), gateway(number));
  EXPECT_EQ(rebalance_for(20s), 0u);
}

TEST_F(Gateways, ATenantsGuestsShareOnlyWhileNoneOfItsOwnIsUp) {
  for (const int number : {2, 3}) dedicate_gateway(number, "bank");
  add_guests(1, 1, 1000);
  const Guest& guest = add_guest({1, 2, 3}, "bank", 3);
  for (const int number : {3, 2}) {
    status_of(gateway(number)).liveness = Liveness::kDown;
    hand_over_orphans();
    EXPECT_EQ(guest.assignment().gateway, gateway(number - 1));
  }
  status_of(gateway(3)).liveness = Liveness::kUp;
  rebalancer.on_gateway_changed(observe(), gateway(3));
  rebalance_for(10s);
  EXPECT_THAT(counts(), ElementsAre(1, 0, 1));
}

TEST_F(Gateways, OneThatComesBackDedicatedLosesOtherTenantsGuestsThoughTheOperatorChoseIt) {
  add_guest({1, 2, 3}, "acme", 1).record.chosen_gateway = gateway(1);
  dedicate_gateway(1, "bank");
  ++status_of(gateway(1)).incarnation;
  hand_over_orphans();
  rebalancer.on_gateway_changed(observe(), gateway(1));
  rebalance_for(10s);
  EXPECT_THAT(counts(), ElementsAre(0, 1, 0));
}

TEST_F(Gateways, NoGuestIsShedToAGatewayBesideOneOfItsSeats) {
  Guest& busiest = add_guest({1, 2, 3});
  busiest.requests_per_second = 6000;
  add_guests(1, 7, 5000);
  add_guests(2, 1, 5000);
  set_gateway(3, "h2");
  EXPECT_GT(rebalance_for(10s), 0u);
  EXPECT_EQ(busiest.assignment().gateway, gateway(1));
}

}  // namespace
}  // namespace tercet::controller
