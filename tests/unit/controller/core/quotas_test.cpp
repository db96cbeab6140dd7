// What a tenant may take: its quota, no room that replacements need, and no name of another's.
#include "controller/state/quotas.h"

#include <random>

#include "cluster/records/keys.h"
#include "controller/past/held_names.h"
#include "controller/placement/room.h"
#include "controller/placement/spare_room.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

class Tenancy : public Stage {
 protected:
  void set_quota(const Quota& changes) {
    ASSERT_TRUE(ask([&](auto done) { leader().set_quota("ann", changes, done); }));
  }
  static Deployment deployment_of(GuestSpec spec, bool by_tenant = true) {
    if (spec.tenant.empty()) spec.tenant = "ann";
    const Actor by{.tenant = by_tenant ? spec.tenant : ""};
    return {.spec = std::move(spec), .wasm = "module", .by = by};
  }
  // Empty if it starts.
  std::string refusal_of(const GuestSpec& spec, bool by_tenant = true) {
    const auto outcome =
        ask<GuestStatus>([&](auto done) { leader().deploy(deployment_of(spec, by_tenant), done); });
    return outcome ? "" : outcome.error().message;
  }
  // Empty if it is ordered. No gateway of this stage ever ends it.
  std::string refusal_to_upgrade(const std::string& name, uint32_t mips, uint32_t memory_mib) {
    UpgradeOrder order{
        .id = std::to_string(++orders), .from = status(name).spec, .by = {.tenant = "ann"}};
    order.upgrade.to = revision_of(order.from);
    order.upgrade.to.mips = mips;
    order.upgrade.to.memory_mib = memory_mib;
    const auto refusal = std::make_shared<std::string>();
    leader().upgrade(order, [refusal](const auto& outcome) { *refusal = outcome.error().message; });
    return *refusal;
  }
  void change_leader() {
    kill(leader_id());
    leader();
  }

  int orders = 0;
};

TEST_F(Tenancy, EachGuestAndAllTogetherAreBounded) {
  start_cluster(9);
  set_quota({.max_memory_mib = 600});
  EXPECT_THAT(refusal_of({.name = "a", .memory_mib = 513}), HasSubstr("--max-guest-memory-mib"));
  EXPECT_THAT(refusal_of({.name = "a", .mips = 1665}), HasSubstr("--max-guest-mips"));
  EXPECT_THAT(refusal_of({.name = "a", .rate_limit = 10'001}), HasSubstr("--max-guest-rate-limit"));
  EXPECT_THAT(refusal_of({.name = "a", .program_size = 7'000ULL << 20}),
              HasSubstr("--max-module-mib"));
  EXPECT_EQ(refusal_of({.name = "a", .mips = 1664, .memory_mib = 512}), "");
  EXPECT_THAT(refusal_of({.name = "b", .memory_mib = 89}), HasSubstr("601 MiB of memory of all"));
  EXPECT_EQ(refusal_of({.name = "b", .memory_mib = 88}), "");
  EXPECT_EQ(refusal_of({.name = "c", .tenant = "bob", .memory_mib = 512}), "");
  ASSERT_TRUE(stop("a"));
  EXPECT_EQ(refusal_of({.name = "d", .memory_mib = 512}), "");
}

TEST_F(Tenancy, DeploymentsAtOneMomentCannotShareTheLastOfAQuota) {
  start_cluster(9);
  set_quota({.max_mips = 1000});
  std::vector<bool> outcomes;
  for (const char* name : {"a", "b", "c"}) {
    leader().deploy(deployment_of({.name = name}),
                    [&](const auto& outcome) { outcomes.push_back(outcome.has_value()); });
  }
  ASSERT_TRUE(eventually([&] { return outcomes.size() == 3; }));
  EXPECT_EQ(std::ranges::count(outcomes, true), 1);
}

TEST_F(Tenancy, AnUpgradeCountsFromItsOrderOnAndMayKeepWhatTheOperatorGave) {
  start_cluster(9);
  set_quota({.max_mips = 2000});
  ASSERT_EQ(refusal_of({.name = "a", .memory_mib = 1000}, false), "");
  EXPECT_THAT(refusal_to_upgrade("a", 832, 1001), HasSubstr("--max-guest-memory-mib"));
  EXPECT_EQ(refusal_to_upgrade("a", 1500, 1000), "");
  EXPECT_THAT(refusal_of({.name = "b"}), HasSubstr("2332 mips of all"));
  EXPECT_EQ(refusal_of({.name = "b", .mips = 500}), "");
  EXPECT_THAT(refusal_to_upgrade("b", 501, 128), HasSubstr("2001 mips of all"));
}

TEST_F(Tenancy, AQuotaOutlivesTheLeaderAndAChangeKeepsTheRest) {
  start_cluster(9);
  set_quota({.max_guest_mips = 100});
  change_leader();
  set_quota({.max_guest_memory_mib = 64});
  EXPECT_THAT(refusal_of({.name = "a", .memory_mib = 64}), HasSubstr("--max-guest-mips"));
}

TEST_F(Tenancy, DeploymentsAreRationedByTheMinute) {
  start_cluster(3);
  set_quota({.max_deployments = 2});
  EXPECT_TRUE(leader().take_deployment("ann") && leader().take_deployment("ann"));
  wait(29s);
  EXPECT_FALSE(leader().take_deployment("ann"));
  EXPECT_TRUE(leader().take_deployment("bob"));
  wait(2s);
  EXPECT_TRUE(leader().take_deployment("ann"));
}

TEST_F(Tenancy, ATenantsStatusDescribesNothingButItsOwnGuests) {
  start_cluster(9);
  for (const char* name : {"till", "shop", "gone"}) ASSERT_EQ(refusal_of({.name = name}), "");
  ASSERT_EQ(refusal_of({.name = "bank", .tenant = "bob"}), "");
  ASSERT_TRUE(stop("gone"));
  const Status own = leader().status_of("ann").value();
  ASSERT_EQ(own.guests.size(), 2u);
  EXPECT_EQ(own.guests[0].spec.name + " " + own.guests[1].spec.name, "shop till");
  EXPECT_TRUE(own.hosts.empty());
}

TEST_F(Tenancy, OnlyTheOperatorMayTakeTheLastSpareHost) {
  start_cluster(9);
  int guests = 0;
  while (refusal_of({.name = fmt::format("g{}", guests)}).empty()) ++guests;
  EXPECT_EQ(guests, 8);
  EXPECT_EQ(leader().status()->guests_without_spare, 0u);
  EXPECT_THAT(refusal_of({.name = "more"}), HasSubstr("kept for replacements"));
  EXPECT_EQ(refusal_of({.name = "more"}, false), "");
}

TEST_F(Tenancy, SlotsAreKeptForAllTheReplicasOfOneHost) {
  start_cluster(30, 2, 2, 3);
  int guests = 0;
  while (refusal_of({.name = fmt::format("g{}", guests)}).empty()) ++guests;
  EXPECT_THAT(guests, testing::AllOf(testing::Ge(27), testing::Le(29)));
}

TEST_F(Tenancy, ANameThatWasGivenUpIsKeptFromOthersUnderAnyLeader) {
  start_cluster(9);
  for (const char* name : {"shop", "till"}) {
    ASSERT_EQ(refusal_of({.name = name}), "");
    ASSERT_TRUE(stop(name));
  }
  EXPECT_THAT(refusal_of({.name = "shop", .tenant = "bob"}), HasSubstr("given up"));
  change_leader();
  EXPECT_THAT(refusal_of({.name = "shop", .tenant = "bob"}), HasSubstr("given up"));
  EXPECT_EQ(refusal_of({.name = "shop"}), "");
  EXPECT_EQ(refusal_of({.name = "till", .tenant = "bob"}, false), "");
  EXPECT_EQ(count_keys(cluster::keys::kHeldNames), 0u);
}

class AGuestThatFailedToStart : public Tenancy {
 protected:
  // It has the only room that there is, and all of its tenant's quota.
  void leave_one(bool protect) {
    start_cluster(3);
    set_quota({.max_guests = 1, .max_mips = kMipsPerCore});
    ASSERT_EQ(refusal_of({.name = "shop", .host_name = "shop.test", .protect = protect}), "");
    failed = record("shop").spec.id;
    failed_to_start.insert(failed);
    wait(100ms);
  }

  GuestId failed;
};

TEST_F(AGuestThatFailedToStart, MakesWayOnlyForADeploymentThatIsTaken) {
  leave_one(/*protect=*/false);
  EXPECT_THAT(refusal_of({.name = "shop", .mips = 0}), HasSubstr("at least 1"));
  EXPECT_THAT(refusal_of({.name = "shop", .mips = kMipsPerCore + 1}), HasSubstr("quota"));
  Deployment misplaced = deployment_of({.name = "shop"}, false);
  misplaced.on = {{"h1"}, {"h2"}, {"h9"}};
  EXPECT_FALSE(ask<GuestStatus>([&](auto done) { leader().deploy(misplaced, done); }));
  EXPECT_THAT(refusal_of({.name = "till", .tenant = "bob"}), HasSubstr("cannot place"));
  ASSERT_TRUE(leader().guest_status("shop"));
  EXPECT_EQ(record("shop").spec.id, failed);

  EXPECT_EQ(refusal_of({.name = "shop", .host_name = "shop.test"}), "");
  EXPECT_NE(record("shop").spec.id, failed);
}

TEST_F(AGuestThatFailedToStart, MakesWayForNoDeploymentIfAnyGatewayMayHaveGivenA202) {
  leave_one(/*protect=*/false);
  acknowledged.insert(failed);
  wait(100ms);
  EXPECT_THAT(refusal_of({.name = "shop"}), HasSubstr("have had their 202"));
  acknowledged.clear();
  kill(record("shop").assignment.gateway.value);
  wait(5s);
  EXPECT_THAT(refusal_of({.name = "shop"}), HasSubstr("have had their 202"));
  EXPECT_EQ(record("shop").spec.id, failed);
}

TEST_F(AGuestThatFailedToStart, MakesWayForNoDeploymentIfItIsProtected) {
  leave_one(/*protect=*/true);
  EXPECT_THAT(refusal_of({.name = "shop"}), HasSubstr("already exists"));
  EXPECT_EQ(record("shop").spec.id, failed);
}

TEST_F(Tenancy, NoGuestIsRefusedForTakingSpareRoomIfOtherHostsWouldTakeNone) {
  start_cluster(11, 1, 1);
  std::mt19937 random(1);
  std::vector<std::string> running;
  size_t refusals = 0;
  for (int step = 0; step < 150; ++step) {
    const std::string name = fmt::format("g{}", step);
    const GuestSpec spec{.name = name, .tenant = name, .timing = {.release = ReleaseRule::kAtOnce}};
    const std::string refusal = refusal_of(spec);
    if (refusal.empty()) {
      running.push_back(name);
      continue;
    }
    wait(1s);
    placement::Fleet fleet;
    for (const auto& [id, host] : hosts) fleet.set_host(fleet.place_of({id}), {{id, 12}}, true);
    for (const std::string& each : running) {
      placement::Footprint footprint;
      for (const HostId& seat : record(each).assignment.seat_hosts()) {
        footprint.seats.push_back(fleet.place_of(seat));
      }
      fleet.put(record(each).spec.id, footprint);
    }
    if (refusal.find("kept for replacements") != std::string::npos) {
      ++refusals;
      for (const auto& seats : list_seats(fleet, {}, 1000)) {
        ASSERT_TRUE(takes_spare_room(fleet, GuestId{}, {.seats = seats})) << "at step " << step;
      }
    }
    std::swap(running[random() % running.size()], running.back());
    ASSERT_TRUE(stop(running.back()));
    running.pop_back();
  }
  EXPECT_GT(refusals, 0u);
}

class AStop : public Tenancy {
 protected:
  AStop() {
    start_cluster(6);
    EXPECT_TRUE(deploy("shop", {{"h1"}, {"h2"}, {"h3"}}));
    own = record("shop").assignment.gateway.value;
  }

  void freeze(std::initializer_list<std::string> ids) {
    for (const std::string& id : ids) {
      (id[0] == 'g' ? gateways.at(id).process : hosts.at(id).process).loop.pause_for(1min);
    }
  }
  std::string refusal_of_stop(const std::string& name = "shop") {
    const Outcome<> stopped = stop(name);
    return stopped ? "" : stopped.error().message;
  }
  // As real nodes do once they notice that etcd is older. The guest's own have not noticed.
  void restart_the_others() {
    for (const char* id : {own == "g1" ? "g2" : "g1", "h4", "h5", "h6"}) {
      kill(id);
      id[0] == 'g' ? start_gateway(id) : start_host(id);
    }
  }
  void expect_it_to_serve_again() {
    EXPECT_THAT(refusal_of({.name = "shop"}, false), HasSubstr("already exists"));
    wait(1min);
    recoveries_held = false;
    EXPECT_TRUE(eventually([&] { return status("shop").state == GuestState::kServing; }));
    EXPECT_EQ(refusal_of_stop(), "");
    EXPECT_EQ(refusal_of({.name = "shop"}, false), "");
  }

  std::string own;
};

TEST_F(AStop, IsRefusedFromTheFirstMomentInWhichAGatewayAndTwoSeatsMayNotHear) {
  recoveries_held = true;
  freeze({own, "h1", "h2"});
  EXPECT_THAT(refusal_of_stop(), HasSubstr(own + ", nor from h1 or h2"));
  wait(20s);
  EXPECT_THAT(refusal_of_stop(), HasSubstr("h1 or h2")) << "with their links closed";
  change_leader();
  EXPECT_THAT(refusal_of_stop(), HasSubstr("may still serve"));
  expect_it_to_serve_again();
}

TEST_F(AStop, IsNotSatisfiedByAGatewayThatHasNotRecoveredTheGuest) {
  recoveries_held = true;
  freeze({own, "h1", "h2"});
  ASSERT_TRUE(eventually([&] { return record("shop").assignment.gateway.value != own; }));
  wait(1s);
  EXPECT_THAT(refusal_of_stop(), HasSubstr(own + ", nor from h1 or h2"));
}

// A host that seems dead may only be cut off, together with the gateway.
TEST_F(AStop, IsRefusedIfOneSeatIsSilentAndOneIsDeadUntilThatIsForgotten) {
  recoveries_held = true;
  kill("h2");
  freeze({own, "h1"});
  EXPECT_THAT(refusal_of_stop(), HasSubstr("h1 or h2"));
  ASSERT_TRUE(ask([&](auto done) { leader().forget("h2", done); }));
  EXPECT_EQ(refusal_of_stop(), "");
}

TEST_F(AStop, IsNotSatisfiedByRevisionsOfAnEtcdThatHasBeenReplacedByAnOlderCopy) {
  const sim::Etcd::Copy copy = world.etcd.copy();
  for (int i = 0; i < 30; ++i) {
    ASSERT_TRUE(deploy("other", {{"h4"}, {"h5"}, {"h6"}}));
    ASSERT_TRUE(stop("other"));
  }
  wait(2s);
  for (const char* id : {"c1", "c2"}) kill(id);
  world.etcd.restore(copy);
  recoveries_held = true;
  start_controller("c1");
  restart_the_others();
  leader();
  wait(2s);  // A real gateway starts again once it notices. This one has not noticed.
  freeze({own, "h1", "h2"});
  EXPECT_THAT(refusal_of_stop(), HasSubstr("may still serve"));
}

// The guest's gateway cannot reach it, but finds the controller at its old address.
class AnOlderEtcd : public AStop {
 protected:
  AnOlderEtcd() {
    for (const char* id : {"c1", "c2"}) kill(id);
    start_controller("c1", "3");
    wait(10s);
    const sim::Etcd::Copy copy = world.etcd.copy();
    wait(2min);
    EXPECT_TRUE(deploy("other", {{"h4"}, {"h5"}, {"h6"}}));
    EXPECT_TRUE(stop("other"));
    wait(2s);
    cut_from_etcd(own);
    kill("c1");
    world.etcd.restore(copy);
    restart_the_others();
    start_controller("c1", "3");
  }
};

TEST_F(AnOlderEtcd, LetsNoStopBelieveTheFormerOnesRevisionInAFirstHeartbeat) {
  recoveries_held = true;
  freeze({"h1", "h2"});
  const auto until = world.scheduler.now() + 6s;
  gateways.at(own).process.loop.pause_for(6s);
  leader();
  wait(until - world.scheduler.now() - 500ms);
  EXPECT_THAT(refusal_of_stop(), HasSubstr("may still serve"));
}

TEST_F(AnOlderEtcd, TakesItsGuestsFromAGatewayThatFollowsTheFormerOne) {
  leader();
  ASSERT_TRUE(deploy("new", {{"h4"}, {"h5"}, {"h6"}}));
  EXPECT_TRUE(eventually([&] { return record("shop").assignment.gateway.value != own; }));
}

TEST_F(AStop, WaitsUntilSeatsThatHaveHeardRefuseTheGateway) {
  recoveries_held = true;
  freeze({own});
  const auto began = world.scheduler.now();
  EXPECT_EQ(refusal_of_stop(), "");
  EXPECT_GT(world.scheduler.now() - began, 1500ms);
}

TEST_F(AStop, NeedsNoSeatIfEveryGatewayHasHeard) {
  freeze({"h1", "h2", "h3"});
  EXPECT_EQ(refusal_of_stop(), "");
}

TEST_F(AStop, OfASingleSeatIsRefusedWhileThatMayNotHear) {
  ASSERT_EQ(refusal_of({.name = "solo", .timing = {.rule = TimingRule::kNone}}, false), "");
  const Assignment solo = record("solo").assignment;
  freeze({solo.gateway.value, solo.seats.at(0).host.value});
  EXPECT_THAT(refusal_of_stop("solo"), HasSubstr("may still serve"));
}

TEST_F(AStop, NeedsNoGatewayIfTwoSeatsHear) {
  recoveries_held = true;
  freeze({own, "h1"});
  EXPECT_EQ(refusal_of_stop(), "");
  wait(2s);
  EXPECT_EQ(refusal_of({.name = "shop"}, false), "");
}

TEST_F(AStop, NeedsNoSeatIfTheGuestsGatewayHears) {
  for (const char* node : {"h1", "h2", "h3", own == "g1" ? "g2" : "g1"}) kill(node);
  const GuestId shop = record("shop").spec.id;
  EXPECT_EQ(refusal_of_stop(), "");
  EXPECT_FALSE(gateways.at(own).guests.contains(shop));
  EXPECT_EQ(refusal_of({.name = "shop"}, false), "");
}

TEST_F(AStop, ThatItsLeaderDoesNotOutliveLeavesTheGuestAsItWas) {
  recoveries_held = true;
  freeze({own, "h1", "h2"});
  leader().stop("shop", std::nullopt, [](const Outcome<>& stopped) { EXPECT_FALSE(stopped); });
  wait(1s);
  change_leader();
  expect_it_to_serve_again();
}

TEST_F(AStop, ThatEtcdHoldsUpLeavesTheGuestAsItWas) {
  world.etcd.available = false;
  EXPECT_NE(refusal_of_stop(), "");
  world.etcd.available = true;
  wait(5s);
  expect_it_to_serve_again();
}

TEST_F(Tenancy, NoTenantCanHoardNamesOrPushAnothersOut) {
  start_cluster(3);
  ASSERT_EQ(refusal_of({.name = "bobs", .tenant = "bob"}), "");
  ASSERT_TRUE(stop("bobs"));
  for (size_t guest = 0; guest <= HeldNames::kMostOfTenant; ++guest) {
    // With a schedule, so many deployments in a row would spend the tenant's slips.
    const Timing timing{.release = ReleaseRule::kAtOnce};
    ASSERT_EQ(refusal_of({.name = fmt::format("g{}", guest), .timing = timing}), "");
    ASSERT_TRUE(stop(fmt::format("g{}", guest)));
  }
  for (size_t guest = 1; guest <= HeldNames::kMostOfTenant; ++guest) {
    ASSERT_THAT(refusal_of({.name = fmt::format("g{}", guest), .tenant = "bob"}),
                HasSubstr("given up"));
  }
  EXPECT_THAT(refusal_of({.name = "bobs"}), HasSubstr("given up"));
  EXPECT_EQ(refusal_of({.name = "g0", .tenant = "bob"}), "");
}

}  // namespace
}  // namespace tercet::controller
