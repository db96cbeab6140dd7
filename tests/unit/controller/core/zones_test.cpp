// Seats in three zones, and the room that is kept for a lost machine or zone.
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class Zones : public Stage {
 protected:
  // Hosts are dealt out to the machines in turn, and those to the zones.
  void start_fleet(int host_count, int machines, int zones, uint32_t slots) {
    for (int number = 0; number < host_count; ++number) {
      const std::string id = fmt::format("h{}", number + 1);
      machine_of[id] = fmt::format("m{}", number % machines + 1);
      if (zones > 0) zone_of[id] = fmt::format("z{}", number % machines % zones + 1);
    }
    start_cluster(host_count, 2, 1, slots);
  }

  void deploy_guests(int count) {
    for (int number = 0; number < count; ++number) ASSERT_TRUE(deploy(fmt::format("g{}", number)));
  }

  int let_tenants_fill_it() {
    for (int guests = 0;; ++guests) {
      const std::string name = fmt::format("g{}", guests);
      const Deployment deployment{
          .spec = {.name = name, .tenant = name}, .wasm = "module", .by = {.tenant = name}};
      if (!ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); })) return guests;
    }
  }

  std::vector<std::string> lose(const std::map<std::string, std::string>& labels,
                                const std::string& lost) {
    std::vector<std::string> ids;
    for (const auto& [id, label] : labels) {
      if (label == lost) kill(ids.emplace_back(id));
    }
    wait(100ms);
    return ids;
  }

  bool all_serve() {
    wait(200ms);
    return std::ranges::all_of(leader().status()->guests, [](const GuestStatus& guest) {
      return guest.state == GuestState::kServing;
    });
  }

  bool holds_within(int tries, const std::function<bool()>& condition) {
    for (; tries > 0 && !condition(); --tries) wait(200ms);
    return tries > 0;
  }
};

TEST_F(Zones, GatewaysThatLoseTheirMemberOfEtcdTogetherKeepTheirGuests) {
  start_cluster(90, 12, 1);
  deploy_guests(24);
  wait(1s);
  for (const char* gateway : {"g1", "g4", "g7", "g10"}) cut_from_etcd(gateway);
  kill(record("g0").assignment.seats.front().host.value);
  wait(6s);
  const Status after = leader().status().value();
  for (const GuestStatus& guest : after.guests)
    EXPECT_EQ(guest.assignment.epoch, Epoch{1}) << guest.spec.name;
  EXPECT_TRUE(all_serve());
}

TEST_F(Zones, RepairsThatWaitForASlowEtcdShareLargeTransactions) {
  start_fleet(90, 15, 3, 12);
  deploy_guests(120);
  world.etcd.latency = 100ms;
  size_t writes = 0, transactions = 0;
  world.etcd.on_revision = [&, check = world.etcd.on_revision](const auto& changes) {
    check(changes);
    writes += changes.size();
    transactions += changes.size() > 1;  // And not only the pulse.
  };
  lose(zone_of, "z1");
  ASSERT_TRUE(holds_within(50, [&] { return all_serve(); }));
  EXPECT_GT(writes, 120 * 11);
  EXPECT_LT(transactions, writes / 128);
  world.etcd.on_revision = [](const auto&) {};
}

TEST_F(Zones, DeploymentsThatComeTogetherSendEachModuleOnlyToItsSeats) {
  start_fleet(90, 15, 3, 6);
  wait(1s);
  int deployed = 0;
  for (int number = 0; number < 12; ++number) {
    const std::string name = fmt::format("g{}", number);
    leader().deploy({{.name = name}, "module of " + name},
                    [&](const Outcome<GuestStatus>& guest) { deployed += guest.has_value(); });
  }
  ASSERT_TRUE(eventually([&] { return deployed == 12; }));
  for (int number = 0; number < 12; ++number) {
    const std::string name = fmt::format("g{}", number);
    for (const auto& [id, host] : hosts)
      EXPECT_EQ(host.modules.contains(record(name).spec.module), sits_on(name, id)) << id;
  }
}

TEST_F(Zones, TwoSeatsShareAZoneOnlyWhileAnotherIsAway) {
  start_fleet(66, 12, 3, 6);
  deploy_guests(60);
  EXPECT_EQ(leader().status()->guests_sharing_a_zone, 0u);
  EXPECT_EQ(leader().status()->spare_zones, 1u);

  const std::vector<std::string> lost = lose(zone_of, "z1");
  ASSERT_TRUE(holds_within(10, [&] { return all_serve(); }));
  EXPECT_EQ(learners_added, 60u);
  ASSERT_TRUE(deploy("meanwhile"));
  EXPECT_EQ(leader().status()->guests_sharing_a_zone, 61u);
  EXPECT_EQ(leader().status()->spare_zones, 0u);

  for (const std::string& id : lost) start_host(id, 6);
  ASSERT_TRUE(holds_within(200, [&] { return leader().status()->guests_sharing_a_zone < 61; }));
  EXPECT_TRUE(holds_within(30, [&] { return leader().status()->guests_sharing_a_zone == 0; }));
  EXPECT_EQ(learners_added, 121u);
}

TEST_F(Zones, AGuestThatHasLostManyHostsGetsItsThirdZoneBackAtOnce) {
  start_fleet(12, 12, 3, 12);
  ASSERT_TRUE(deploy("shop"));
  for (int crash = 0; crash < 4; ++crash) {
    const std::string seat = record("shop").assignment.seats.front().host.value;
    kill(seat);
    ASSERT_TRUE(eventually([&] { return !sits_on("shop", seat); }));
    start_host(seat);
    wait(200ms);
  }
  const std::vector<std::string> lost = lose(zone_of, "z1");
  ASSERT_TRUE(holds_within(10, [&] { return leader().status()->guests_sharing_a_zone == 1; }));
  for (const std::string& id : lost) start_host(id);
  EXPECT_TRUE(holds_within(10, [&] { return leader().status()->guests_sharing_a_zone == 0; }));
}

TEST_F(Zones, AZoneThatItsGatewayCouldNotReachIsUsedAgainSoon) {
  start_fleet(9, 9, 3, 12);
  ASSERT_TRUE(deploy("shop"));
  Gateway& gateway = gateways.at(record("shop").assignment.gateway.value);
  gateway.unreachable = {"h1", "h4", "h7"};
  ASSERT_TRUE(holds_within(50, [&] { return leader().status()->guests_sharing_a_zone == 1; }));
  gateway.unreachable.clear();
  EXPECT_TRUE(holds_within(50, [&] { return leader().status()->guests_sharing_a_zone == 0; }));
}

TEST_F(Zones, AGuestThatHasFoundManyHostsSlowGetsItsThirdZoneBack) {
  start_fleet(15, 15, 3, 12);
  ASSERT_TRUE(deploy("shop"));
  for (const char* zone : {"z2", "z3", "z2", "z3"}) {
    const std::vector<HostId> seats = record("shop").assignment.seat_hosts();
    const auto is_there = [&](const HostId& seat) { return zone_of[seat.value] == zone; };
    const std::string slow = std::ranges::find_if(seats, is_there)->value;
    hosts.at(slow).slow = true;
    ASSERT_TRUE(eventually([&] { return !sits_on("shop", slow); }));
    hosts.at(slow).slow = false;
    wait(1s);
  }
  const std::vector<std::string> lost = lose(zone_of, "z1");
  ASSERT_TRUE(holds_within(10, [&] { return leader().status()->guests_sharing_a_zone == 1; }));
  for (const std::string& id : lost) start_host(id);
  EXPECT_TRUE(holds_within(10, [&] { return leader().status()->guests_sharing_a_zone == 0; }));
}

TEST_F(Zones, GuestsGetTheirThirdZoneBackOneASecondInAStormThatDoesNotEnd) {
  const auto sharing = [&] { return leader().status()->guests_sharing_a_zone; };
  start_fleet(15, 15, 3, 12);
  start_gateway("g3");
  start_gateway("g4");
  deploy_guests(6);
  const std::vector<std::string> lost = lose(zone_of, "z1");
  ASSERT_TRUE(holds_within(10, [&] { return sharing() == 6; }));
  for (auto& [id, gateway] : gateways) gateway.waiting = 3;
  wait(2s);
  for (const std::string& id : lost) start_host(id);
  wait(25s);
  EXPECT_EQ(sharing(), 6u);
  ASSERT_TRUE(holds_within(50, [&] { return sharing() < 6; }));
  wait(1s);
  EXPECT_GE(sharing(), 3u);
  EXPECT_TRUE(holds_within(50, [&] { return sharing() == 0; }));
}

TEST_F(Zones, AThirdZoneIsTakenOnAHostThatWasNotSlowOfLate) {
  start_fleet(9, 9, 3, 12);
  ASSERT_TRUE(deploy("shop", {{"h1"}, {"h2"}, {"h3"}}));
  hosts.at("h1").slow = true;
  ASSERT_TRUE(eventually([&] { return !sits_on("shop", "h1"); }));
  hosts.at("h1").slow = false;
  const auto drain_the_zone = [&](bool draining) {
    for (const char* host : {"h1", "h4", "h7"}) leader().drain({host}, draining, [](auto) {});
  };
  drain_the_zone(true);
  ASSERT_TRUE(holds_within(10, [&] { return leader().status()->guests_sharing_a_zone == 1; }));
  wait(5s);
  drain_the_zone(false);
  ASSERT_TRUE(holds_within(10, [&] { return leader().status()->guests_sharing_a_zone == 0; }));
  EXPECT_FALSE(sits_on("shop", "h1"));
}

TEST_F(Zones, AGuestThatNoLearnerCatchesUpWithIsCopiedLessAndLessOften) {
  start_fleet(9, 9, 3, 12);
  const GuestId shop = deploy("shop")->spec.id;
  const std::vector<std::string> lost = lose(zone_of, "z1");
  ASSERT_TRUE(holds_within(10, [&] { return leader().status()->guests_sharing_a_zone == 1; }));
  ailments[shop] = {.first_seat = ReplicaState::kVoting, .learner = ReplicaState::kStalled};
  for (const std::string& id : lost) start_host(id);
  wait(2min);
  const size_t before = learners_added;
  wait(3min);
  EXPECT_LE(learners_added - before, 3u);
  ailments.clear();
  EXPECT_TRUE(holds_within(310, [&] { return leader().status()->guests_sharing_a_zone == 0; }));
}

TEST_F(Zones, ALeaderThatVanishesWithAZoneIsNotTakenForBusyWithIt) {
  start_fleet(66, 12, 3, 6);
  deploy_guests(30);
  start_controller("c2");
  wait(2s);
  controllers.at("c1").process.loop.pause_for(1h);
  for (auto& [id, host] : hosts) {
    if (zone_of[id] == "z1") host.process.loop.pause_for(1h);
  }
  world.etcd.timeout = 100ms;
  world.etcd.available = false;
  wait(1800ms);
  world.etcd.available = true;
  const Duration back_at = world.scheduler.now();
  ASSERT_TRUE(eventually([&] { return controllers.at("c2").controller->leads(); }));
  EXPECT_LT(to_seconds(world.scheduler.now() - back_at), 1.2);
}

TEST_F(Zones, FourSeatsThatLoseOneWithTheirGatewayBuildNoLearner) {
  start_fleet(12, 12, 4, 12);
  ASSERT_TRUE(ask<GuestStatus>([&](auto done) {
    leader().deploy({{.name = "shop", .asks_for_four_replicas = {true}}, "module"}, done);
  }));
  ASSERT_TRUE(eventually([&] { return record("shop").assignment.has_four_seats(); }));
  const Assignment before = record("shop").assignment;
  for (const HostId& seat : before.seat_hosts()) replaying.insert(seat);
  kill(before.gateway.value);
  kill(before.seats.front().host.value);
  wait(500ms);
  replaying.clear();
  EXPECT_TRUE(eventually([&] { return !sits_on("shop", before.seats.front().host.value); }, 1s));
  EXPECT_EQ(learners_added, 0u);
}

TEST_F(Zones, ALostMachinesLearnersAreSpreadOverItsZoneThoughOneMachineIsEmpty) {
  start_fleet(54, 9, 3, 18);
  deploy_guests(72);
  for (int number = 55; number <= 60; ++number) {
    const std::string id = fmt::format("h{}", number);
    machine_of[id] = "empty";
    zone_of[id] = "z1";
    start_host(id, 18);
  }
  wait(200ms);

  swaps_held = true;
  lose(machine_of, "m1");
  wait(300ms);
  std::map<std::string, int> learners_on;
  for (int number = 0; number < 72; ++number) {
    const auto learner = record(fmt::format("g{}", number)).assignment.learner;
    if (learner) ++learners_on[machine_of[learner->member.host.value]];
  }
  const int all = learners_on["empty"] + learners_on["m4"] + learners_on["m7"];
  ASSERT_GE(all, 20);
  EXPECT_LE(learners_on["empty"], all / 3 + 3);
}

TEST_F(Zones, ALostMachineIsReplacedWithinItsZone) {
  start_fleet(27, 9, 3, 12);
  deploy_guests(20);
  lose(machine_of, "m1");
  ASSERT_TRUE(holds_within(10, [&] { return all_serve(); }));
  EXPECT_EQ(leader().status()->guests_sharing_a_zone, 0u);
}

TEST_F(Zones, NineHostsHoldNineGuestsAndTheNextIsToldOfTheZones) {
  start_fleet(9, 9, 3, 12);
  deploy_guests(9);
  EXPECT_THAT(deploy("more").error().message, testing::HasSubstr("different zones"));
}

TEST_F(Zones, TheOperatorCannotNameTwoHostsOfOneZone) {
  start_fleet(9, 9, 3, 12);
  EXPECT_THAT(deploy("shop", {{"h1"}, {"h2"}, {"h4"}}).error().message,
              testing::HasSubstr("h1 and h4 are in one zone"));
}

TEST_F(Zones, OfTwoZonesBothAreUsed) {
  start_fleet(12, 12, 2, 12);
  deploy_guests(10);
  for (const GuestStatus& guest : Status(*leader().status()).guests) {
    std::set<std::string> zones;
    for (const Member& seat : guest.assignment.seats) zones.insert(zone_of[seat.host.value]);
    EXPECT_EQ(zones.size(), 2u);
  }
}

TEST_F(Zones, TheOperatorIsWarnedOnceItHasTakenTheRoomForAMachine) {
  start_fleet(60, 10, 0, 6);
  deploy_guests(111);
  EXPECT_GE(leader().status()->guests_without_spare, 9u);
  EXPECT_EQ(leader().status()->spare_machines, 0u);
}

struct FleetShape {
  int hosts, machines, zones;
  uint32_t slots;
  int fewest_guests;
};

class AFleetThatTenantsFilled : public Zones, public testing::WithParamInterface<FleetShape> {};

TEST_P(AFleetThatTenantsFilled, HasRoomToLoseAMachineOrAZone) {
  const auto [host_count, machines, zones, slots, fewest_guests] = GetParam();
  start_fleet(host_count, machines, zones, slots);
  EXPECT_GE(let_tenants_fill_it(), fewest_guests);
  EXPECT_EQ(leader().status()->guests_without_spare, 0u);
  EXPECT_GE(leader().status()->spare_machines, 1u);
  EXPECT_EQ(leader().status()->spare_zones, zones > 0 ? 1u : 0u);
  zones > 0 ? lose(zone_of, "z2") : lose(machine_of, "m2");
  EXPECT_TRUE(holds_within(50, [&] { return all_serve(); }));
}

INSTANTIATE_TEST_SUITE_P(Shapes, AFleetThatTenantsFilled,
                         testing::Values(FleetShape{60, 10, 0, 6, 100}, FleetShape{12, 4, 0, 12, 6},
                                         FleetShape{20, 5, 0, 4, 18}, FleetShape{80, 4, 0, 3, 55},
                                         FleetShape{18, 18, 3, 12, 10},
                                         FleetShape{72, 12, 3, 4, 58}));

}  // namespace
}  // namespace tercet::controller
