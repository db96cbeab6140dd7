#include "controller/policy/gateway_rebalancer.h"

#include "unit/controller/policy/paper_gateways.h"

namespace tercet::controller {
namespace {

using testing::ElementsAre;

TEST_F(Gateways, AGuestThatWouldMeetAnotherTenantThereIsShedLast) {
  Guest& busiest = add_guest({1, 2, 3});
  busiest.requests_per_second = 6000;
  add_guest({1, 4, 5}, "rival", 3);
  add_guests(1, 7, 5000);
  add_guests(2, 1, 5000);
  EXPECT_GT(rebalance_for(10s), 0u);
  EXPECT_NE(busiest.assignment().gateway, gateway(3));
}

TEST_F(Gateways, OneThatComesWithTooFewIsFilledUpOnceItHasStayed) {
  add_guests(1, 40);
  add_guests(2, 20);
  rebalancer.on_gateway_changed(observe(), gateway(3));
  EXPECT_EQ(rebalance_for(5s), 0u);
  EXPECT_EQ(rebalance_for(500ms), 10u);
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

TEST_F(Gateways, OneThatStaysTooBusyShedsGuestsUntilItHasItsShare) {
  add_guests(1, 8, 5000);
  add_guests(2, 1, 5000);
  EXPECT_EQ(rebalance_for(4s), 0u);
  rebalance_for(10s);
  EXPECT_THAT(counts(), ElementsAre(3, 3, 3));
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
  EXPECT_NE(busiest.assignment().gateway, gateway(3));
}

TEST_F(Gateways, OneThatLosesMostOfItsGuestsIsFilledUpButNotOneThatLosesAFew) {
  for (const int number : {1, 2, 3}) add_guests(number, 12);
  for (int n = 0; n < 6; ++n) stop(first_guest_on(3));
  EXPECT_EQ(rebalance_for(20s), 0u);
  for (int n = 0; n < 3; ++n) stop(first_guest_on(3));
  EXPECT_EQ(rebalance_for(20s), 6u);
  EXPECT_THAT(counts(), ElementsAre(9, 9, 9));
}

TEST_F(Gateways, FillingEndsThoughGuestsKeepStopping) {
  add_guests(1, 60);
  add_guests(2, 60);
  EXPECT_EQ(rebalance_for(9s), 40u);
  size_t made_up_for = 0;
  for (int second = 0; second < 12; ++second) {
    stop(first_guest_on(3));
    const size_t moves = rebalance_for(1s);
    EXPECT_LE(moves, second < 5 ? 1u : 0u) << second;
    made_up_for += moves;
  }
  EXPECT_GT(made_up_for, 0u);
}

TEST_F(Gateways, AGuestThatLeavesOneThatWasFilledUpIsNotMadeUpFor) {
  add_guests(1, 6);
  add_guests(2, 6);
  rebalancer.on_gateway_changed(observe(), gateway(3));
  EXPECT_EQ(rebalance_for(20s), 4u);
  move(first_guest_on(3), gateway(1));
  EXPECT_EQ(rebalance_for(1min), 0u);
}

TEST_F(Gateways, OneWithFewGuestsThatAreBusyIsNotFilledUp) {
  add_guests(1, 20);
  add_guests(2, 20);
  add_guests(3, 3, 5000);
  EXPECT_EQ(rebalance_for(20s), 0u);
}

TEST_F(Gateways, NewGuestsGoWhereNoneHasToBeMovedAfterwards) {
  add_guests(1, 1, 3000);
  add_guests(2, 2, 12'000);
  for (int n = 0; n < 60; ++n) {
    add_guests(std::stoi(chosen().substr(1)), 1);
    ASSERT_EQ(rebalance_for(1s), 0u) << n;
  }
}

TEST_F(Gateways, OneThatWasCutOffFromHostsIsSentNobodyUntilItComesAnew) {
  add_guests(1, 6);
  add_guests(2, 5);
  add_guest({1, 2, 3}, "acme", 2).record.chosen_gateway = gateway(3);
  rebalancer.on_gateway_cut_off(gateway(3));
  EXPECT_EQ(rebalance_for(1min), 0u);
  rebalancer.on_gateway_changed(observe(), gateway(3));
  EXPECT_EQ(rebalance_for(10s), 4u);
}

TEST_F(Gateways, MovesThatAreUnderWayCountAsMade) {
  add_guests(1, 6);
  add_guests(2, 6);
  std::vector<GatewayRebalancer::Move> under_way;
  for (const RealTime end = now + 1min; now < end; now += 25ms) {
    if (const auto next = rebalancer.poll(observe(), under_way)) under_way.push_back(*next);
  }
  EXPECT_EQ(under_way.size(), 4u);
}

TEST_F(Gateways, AShortBurstMovesNobody) {
  for (const int number : {1, 2, 3}) add_guests(number, number == 1 ? 14 : 10);
  for (const uint32_t rate : {5000, 0}) {
    for (auto& [id, guest] : guests) {
      if (guest.assignment().gateway == gateway(1)) guest.requests_per_second = rate;
    }
    EXPECT_EQ(rebalance_for(rate > 0 ? 4s : 20s), 0u);
  }
}

TEST_F(Gateways, ABusyOneShedsItsHeavyGuestsThoughTheOthersHaveMoreGuests) {
  add_guests(1, 9, 5000);
  add_guests(1, 3);
  add_guests(2, 30);
  add_guests(3, 30);
  EXPECT_EQ(rebalance_for(1min), 5u);
  EXPECT_EQ(observe().load_of(gateway(1)).requests, 4 * 5000 + 7 * Guest::kIdleLoad);
}

TEST_F(Gateways, AFloodMovesNoQuietNeighbour) {
  for (const int number : {1, 2, 3}) add_guests(number, 5);
  guests.at(first_guest_on(1)).requests_per_second = 100'000;
  EXPECT_EQ(rebalance_for(1min), 0u);
}

TEST_F(Gateways, HoweverANeighbourPlaysItsLoadAGuestIsMovedOnlyOnceInARest) {
  for (const int number : {1, 2, 3}) {
    add_guests(number, 1);
    guests.at(first_guest_on(number)).record.chosen_gateway = gateway(number);
  }
  Guest& listener = add_guest({1, 2, 3}, "rival");
  listener.requests_per_second = 15'000;
  size_t moves = 0;
  for (const RealTime end = now + 25min; now < end; moves += rebalance_for(30s)) {
    for (auto& [id, guest] : guests) {
      if (!guest.record.chosen_gateway) continue;
      const bool is_beside = guest.assignment().gateway == listener.assignment().gateway;
      guest.requests_per_second = is_beside ? 30'000 : 0;
    }
  }
  EXPECT_EQ(moves, 3u);
}

TEST_F(Gateways, ARollingRestartLeavesNoneEmpty) {
  for (const int number : {1, 2, 3}) add_guests(number, 4);
  for (const int number : {1, 2, 3, 1, 2, 3}) {
    status_of(gateway(number)).liveness = Liveness::kDown;
    hand_over_orphans();
    status_of(gateway(number)).liveness = Liveness::kUp;
    rebalancer.on_gateway_changed(observe(), gateway(number));
    rebalance_for(10s);
    EXPECT_THAT(counts(), ElementsAre(4, 4, 4));
  }
}

}  // namespace
}  // namespace tercet::controller
