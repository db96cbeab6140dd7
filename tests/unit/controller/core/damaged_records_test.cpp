// A record in etcd that cannot be read is not an absent one, whatever its kind.
#include "cluster/records/keys.h"
#include "controller/policy/timings.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using namespace cluster;
using testing::HasSubstr;

class DamageInEtcd : public Stage {
 protected:
  void SetUp() override {
    start_cluster(8, 1, 1);
    ASSERT_TRUE(deploy("shop", {{"h1"}, {"h2"}, {"h3"}}, "its own module"));
    wait(1s);
    sound = record("shop");
    world.etcd.on_revision = [](const auto&) {};
  }

  Bytes value_of(const std::string& key) { return *world.etcd.list(key).items.at(0).value; }
  void put(const std::string& key, std::optional<Bytes> value = "{") {
    world.etcd.commit({.writes = {{key, std::move(value)}}});
  }
  void damage_between_leaders(const std::string& key, std::optional<Bytes> value = "{") {
    kill("c1");
    wait(1s);
    put(key, std::move(value));
    start_controller("c1");
    leader();
    wait(1s);
  }
  bool lists_damage() { return !leader().status().value().damaged_records.empty(); }
  bool serves() { return status("shop").state == GuestState::kServing; }
  Outcome<RebuildReport> repair(bool dry_run = false) {
    return ask<RebuildReport>(
        [&](auto done) { leader().rebuild({.dry_run = dry_run, .guest = "shop"}, done); });
  }
  Outcome<GuestStatus> deploy_as(const std::string& tenant, const std::string& name) {
    return ask<GuestStatus>([&](auto done) {
      leader().deploy({.spec = {.name = name, .tenant = tenant}, .wasm = "module", .by = {tenant}},
                      done);
    });
  }

  GuestRecord sound;
};

TEST_F(DamageInEtcd, AQuarantinedGuestKeepsItsNameHostsAndModuleUntilItIsRepaired) {
  const Store::Write damages[] = {{keys::kGuests + "shop", "{"},
                                  {keys::kGuests + "shop", R"({"format":5})"},
                                  {keys::kGuests + "shop", std::nullopt},
                                  {keys::kSpecs + "shop", "x"},
                                  {keys::kSpecs + "shop", std::nullopt}};
  for (const auto& [key, value] : damages) {
    SCOPED_TRACE(key + " " + value.value_or("deleted"));
    const Epoch epoch = status("shop").assignment.epoch;
    damage_between_leaders(key, value);
    EXPECT_TRUE(lists_damage());
    EXPECT_THAT(deploy("shop").error().message, HasSubstr("already exists"));
    EXPECT_EQ(deploy("neighbour", {{"h1"}, {"h2"}, {"h4"}}).error().kind, Refusal::Kind::kNoRoom);
    wait(2 * timings::kModuleRetention);
    EXPECT_FALSE(may_drop("h1", sound.spec.module));
    ASSERT_TRUE(repair(true));
    ASSERT_TRUE(status("shop").is_quarantined);

    ASSERT_EQ(repair().value().guests.size(), 1);
    ASSERT_TRUE(eventually([&] { return serves(); }));
    EXPECT_EQ(status("shop").spec.id, sound.spec.id);
    EXPECT_EQ(status("shop").assignment.seats, sound.assignment.seats);
    EXPECT_GT(status("shop").assignment.epoch, epoch);
    EXPECT_FALSE(lists_damage());
    EXPECT_TRUE(repair().value().guests.empty());
  }
}

TEST_F(DamageInEtcd, ARecordThatIsPutRightIsReadAgain) {
  const Bytes right = value_of(keys::kGuests + "shop");
  damage_between_leaders(keys::kGuests + "shop");
  put(keys::kGuests + "shop", right);
  EXPECT_TRUE(eventually([&] { return serves(); }));
}

TEST_F(DamageInEtcd, ALeaderThatKnowsTheGuestWritesItsRecordAgain) {
  for (const std::string& key : {keys::kGuests + "shop", keys::kSpecs + "shop", keys::kFormat}) {
    const Bytes right = value_of(key);
    put(key);
    EXPECT_TRUE(eventually([&] { return value_of(key) == right; })) << key;
  }
}

TEST_F(DamageInEtcd, OnlyAStopFreesTheNameEvenWithNoSoundReplicaConfig) {
  for (const bool are_configs_damaged : {false, true}) {
    const GuestId id = status("shop").spec.id;
    for (const HostId& seat : sound.assignment.seat_hosts()) {
      if (are_configs_damaged) put(keys::replica_config(seat, id));
    }
    damage_between_leaders(keys::kGuests + "shop");
    EXPECT_EQ(repair(true).has_value(), !are_configs_damaged);
    ASSERT_EQ(stop("shop").has_value(), !are_configs_damaged);
    if (are_configs_damaged) {
      EXPECT_TRUE(status("shop").is_quarantined);
      ASSERT_TRUE(
          ask([&](auto done) { leader().stop("shop", {}, done, {}, {.is_forced = true}); }));
    }
    EXPECT_TRUE(eventually([&] { return !hosts.at("h1").hosts(id); }));
    ASSERT_TRUE(deploy("shop", sound.assignment.seat_hosts()));
  }
}

TEST_F(DamageInEtcd, ADeploymentDoesNotOverwriteARecordThatTheLeaderHasNotRead) {
  const Bytes guest = value_of(keys::kGuests + "shop"), spec = value_of(keys::kSpecs + "shop");
  ASSERT_TRUE(stop("shop"));
  world.etcd.commit({.writes = {{keys::kGuests + "shop", guest}, {keys::kSpecs + "shop", spec}}});
  EXPECT_FALSE(deploy("shop"));
  EXPECT_EQ(value_of(keys::kSpecs + "shop"), spec);
  EXPECT_EQ(status("shop").spec.id, sound.spec.id);
}

TEST_F(DamageInEtcd, ANewGatewayDoesNotSayThatTheGuestIsUnknown) {
  damage_between_leaders(keys::kGuests + "shop");
  start_gateway("g2");
  wait(1s);
  EXPECT_TRUE(gateways.at("g2").agent->find("shop").spec);

  // As when the format rises while the guest is quarantined.
  kill("g2");
  kill("c1");
  for (const std::string& prefix : {keys::kGuests, keys::kSpecs})
    put(keys::in_directory(prefix + "shop"), std::nullopt);
  start_controller("c1");
  leader();
  start_gateway("g2");
  wait(1s);
  EXPECT_TRUE(gateways.at("g2").agent->knows_routes());
  EXPECT_FALSE(gateways.at("g2").agent->are_all_listed());
  ASSERT_TRUE(repair());
  EXPECT_TRUE(eventually([&] { return gateways.at("g2").agent->are_all_listed(); }));
}

TEST_F(DamageInEtcd, RunningNodesWriteTheirRecordsAgain) {
  for (const std::string& key :
       {keys::kHosts + "h1", keys::kGateways + "g1", keys::kControllers + "c1"}) {
    const Bytes right = value_of(key);
    put(key);
    EXPECT_TRUE(eventually([&] { return value_of(key) == right; })) << key;
    wait(3s);
    EXPECT_TRUE(serves()) << key;
  }
  EXPECT_EQ(status("shop").assignment.seats, sound.assignment.seats);
}

TEST_F(DamageInEtcd, AHostThatIsDownIsNotTakenForForgotten) {
  kill("h1");
  ASSERT_TRUE(stop("shop"));
  damage_between_leaders(keys::kHosts + "h1");
  wait(2 * timings::kTombstoneSweep);
  EXPECT_EQ(count_keys(keys::replica_config({"h1"}, sound.spec.id)), 1);
  EXPECT_TRUE(lists_damage());
  ASSERT_TRUE(ask([&](auto done) { leader().forget("h1", done); }));
  EXPECT_TRUE(eventually([&] { return !lists_damage(); }));
}

TEST_F(DamageInEtcd, ANewLeaderWritesTheClustersOwnRecordsAgain) {
  const Format format = leader().status().value().format;
  for (const std::string& key : {keys::kPulse, keys::kLeader, keys::kFormat, keys::kDeadline}) {
    damage_between_leaders(key);
    EXPECT_NE(value_of(key), "{") << key;
    EXPECT_EQ(leader().status().value().format, format);
  }
  EXPECT_GT(deploy("later").value().spec.id, sound.spec.id);
}

TEST_F(DamageInEtcd, NodesWriteTheirReportsOfKeptReplicasAgain) {
  put(keys::kKept + "h1");
  EXPECT_TRUE(eventually([&] { return count_keys(keys::kKept + "h1") == 0; }));
}

TEST_F(DamageInEtcd, AHeldNameStaysHeld) {
  ASSERT_TRUE(deploy_as("ann", "till"));
  ASSERT_TRUE(stop("till"));
  damage_between_leaders(keys::kHeldNames + "till");
  EXPECT_THAT(deploy_as("bob", "till").error().message, HasSubstr("only just given up"));
}

TEST_F(DamageInEtcd, ATenantGetsNothingMoreUntilItsQuotaIsSetAgain) {
  damage_between_leaders(keys::kQuotas + "ann");
  EXPECT_THAT(deploy_as("ann", "till").error().message, HasSubstr("quota of ann is damaged"));
  ASSERT_TRUE(ask([&](auto done) { leader().set_quota("ann", {.max_guests = 1}, done); }));
  EXPECT_TRUE(deploy_as("ann", "till"));
}

TEST_F(DamageInEtcd, ATenantsDebtOfSlipsIsNotForgiven) {
  damage_between_leaders(keys::kShares + "ann");
  EXPECT_THAT(deploy_as("ann", "till").error().message, HasSubstr("budget of slips"));
  wait(Timing{}.slip_refill);
  EXPECT_GT(deploy_as("ann", "till").value().spec.slip_debt, 10min);
}

TEST_F(DamageInEtcd, NoTokenWorksUnderADamagedRecordOfItsTenant) {
  ASSERT_TRUE(ask([&](auto done) { leader().set_token("ann", {.hash = "hash"}, done); }));
  put(keys::kTenants + "ann");
  EXPECT_TRUE(eventually([&] { return lists_damage(); }));
  EXPECT_FALSE(leader().tenant_of("hash"));
}

TEST_F(DamageInEtcd, TheHistoryIsNotOverwritten) {
  const Bytes first = value_of(keys::action(books::kOfCluster, 0));
  damage_between_leaders(keys::kBooks + books::kOfCluster);
  ASSERT_TRUE(deploy("later"));
  EXPECT_EQ(value_of(keys::action(books::kOfCluster, 0)), first);
  EXPECT_THAT(value_of(keys::action(books::kOfCluster, 1)), HasSubstr("later"));
}

}  // namespace
}  // namespace tercet::controller
