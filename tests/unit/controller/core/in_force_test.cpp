// A gateway refuses for good only what is known to be wrong, and a change of a callers' token is
// done only once no gateway can go by the earlier one.
#include <gtest/gtest-spi.h>

#include "common/base/hash.h"
#include "gateway/main/directory_age.h"
#include "unit/controller/core/aged_stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

class CallersTokens : public AgedStage {
 protected:
  Outcome<> replace_token(const std::string& name, const std::string& hash) {
    const TokenChange change{TokenChange::Kind::kReplace, hash};
    return ask([&](auto done) { leader().set_caller_token(name, change, done); });
  }
  // Empty if that gateway knows no such guest.
  std::string token_at(const std::string& gateway, const std::string& name) {
    const GuestSpec* spec = gateways.at(gateway).agent->find(name).spec;
    return spec ? spec->caller_token_hash : "";
  }
  // Returns the id of the shop's gateway.
  std::string open_shop_and_cut_off_its_gateway(int gateway_count) {
    start_cluster(3, gateway_count, 1);
    EXPECT_TRUE(start({spec_of("shop", "ann", "stolen")}));
    const std::string owner = record("shop").assignment.gateway.value;
    cut_from_etcd(owner);
    world.fabric.cut(owner, "c1");
    world.fabric.cut("c1", owner);
    return owner;
  }
};

TEST_F(CallersTokens, AChangeIsInForceAtTheGuestsGatewayWhenItIsDone) {
  start_cluster(3, 1, 1);
  ASSERT_TRUE(start({spec_of("shop", "ann", "stolen")}));
  gateways.at("g1").process.loop.pause_for(600ms);
  ASSERT_TRUE(replace_token("shop", "fresh"));
  EXPECT_EQ(token_at("g1", "shop"), "fresh");
}

TEST_F(CallersTokens, AChangeNamesTheGatewayThatServesOnWithoutIt) {
  open_shop_and_cut_off_its_gateway(1);
  const Outcome<> replaced = replace_token("shop", "fresh");
  ASSERT_FALSE(replaced);
  EXPECT_THAT(replaced.error().message, HasSubstr("stored, but g1 may not have it"));
  EXPECT_EQ(token_at("g1", "shop"), "stolen");
}

TEST_F(CallersTokens, AChangeWaitsForNoGatewayThatHasEnded) {
  start_cluster(3, 1, 1);
  ASSERT_TRUE(start({spec_of("shop", "ann", "stolen")}));
  kill("g1");
  EXPECT_TRUE(replace_token("shop", "fresh"));
}

TEST_F(CallersTokens, AGatewayThatClosesItsLinkForWantOfAnswersHasNotEnded) {
  start_cluster(3, 1, 1);
  ASSERT_TRUE(start({spec_of("shop", "ann", "stolen")}));
  cut_from_etcd("g1");
  world.fabric.cut("c1", "g1");
  for (int changes = 0; changes < 4; ++changes) EXPECT_FALSE(replace_token("shop", "fresh"));
}

// This is an open bug, so the promise is expected to fail.
TEST_F(CallersTokens, OpenBugAGatewayWhoseLinksWereResetHasNotEnded) {
  start_cluster(3, 1, 1);
  ASSERT_TRUE(start({spec_of("shop", "ann", "stolen")}));
  world.fabric.reset_links("g1");
  wait(5ms);
  cut_from_etcd("g1");
  world.fabric.cut("c1", "g1");
  world.fabric.cut("g1", "c1");
  const bool is_false = replace_token("shop", "fresh") && token_at("g1", "shop") == "stolen";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_false), "is_false");
}

TEST_F(CallersTokens, AChangeIsDoneOnceAnotherGatewayHasTheGuestsLog) {
  recoveries_held = true;
  const std::string owner = open_shop_and_cut_off_its_gateway(2);
  const Outcome<> replaced = replace_token("shop", "fresh");
  ASSERT_FALSE(replaced);
  EXPECT_THAT(replaced.error().message, HasSubstr("but " + owner + " may not have it"));
  EXPECT_NE(record("shop").assignment.gateway.value, owner);

  recoveries_held = false;
  EXPECT_TRUE(replace_token("shop", "fresh"));
}

TEST_F(CallersTokens, AChangeNeedsNoLogIfEveryGatewayHasIt) {
  start_cluster(3, 2, 1);
  ASSERT_TRUE(start({spec_of("shop", "ann", "stolen")}));
  recoveries_held = true;
  const std::string owner = record("shop").assignment.gateway.value;
  kill(owner);
  start_gateway(owner);
  wait(3s);
  EXPECT_TRUE(replace_token("shop", "fresh"));
}

using TenantsTokens = Stage;

TEST_F(TenantsTokens, AreInDoubtOnlyAtALeaderThatCouldNotHearOfItsSuccessor) {
  start_cluster(3, 1, 3);
  const std::string first = leader_id();
  Controller& chief = leader();
  const std::string second = first == "c2" ? "c1" : "c2", third = first == "c3" ? "c1" : "c3";
  kill(third);
  cut_from_etcd(first);
  cut_from_etcd(second);
  wait(3s);
  EXPECT_FALSE(chief.may_have_a_successor());

  world.fabric.cut(first, second);
  world.fabric.cut(second, first);
  world.fabric.mend(second, sim::Etcd::kMachine);
  world.fabric.mend(sim::Etcd::kMachine, second);
  ASSERT_TRUE(eventually([&] { return controllers.at(second).controller->leads(); }, 30s));
  wait(500ms);
  ASSERT_TRUE(chief.leads());
  EXPECT_TRUE(chief.may_have_a_successor());
}

class FinalRefusals : public CallersTokens {
 protected:
  void start_g1() {
    start_gateway("g1");
    Gateway& g1 = gateways.at("g1");
    age.emplace(g1.process.loop, g1.process.store, *g1.agent, [](RealTime) {});
  }
  void kill_g1() {
    age.reset();  // Its timer belongs to that gateway's loop.
    kill("g1");
  }
  bool refuses_for_good() { return gateways.at("g1").process.loop.now() < age->fresh_until(); }
  bool comes_to_refuse_for_good() {
    return eventually([this] { return refuses_for_good(); }, 20s);
  }
  // One guest is newer than the copy, and another's token is.
  sim::Etcd::Copy outgrow_a_copy() {
    start_g1();
    start_cluster(6, 0, 1);
    start_archivers();
    EXPECT_TRUE(start({spec_of("older", "ann", "first")}));
    wait(2s);
    sim::Etcd::Copy copy = world.etcd.copy();
    EXPECT_TRUE(start({spec_of("newer", "ann", "its own")}));
    EXPECT_TRUE(replace_token("older", "second"));
    return copy;
  }
  // The archivers stay down.
  void put_back(const sim::Etcd::Copy& copy) {
    for (const char* id : {"c1", "h1", "h2", "h3", "h4", "h5", "h6"}) kill(id);
    for (const char* id : {"a1", "a2", "a3"}) kill_archiver(id);
    world.etcd.restore(copy);
  }

  std::optional<gateway::DirectoryAge> age;
};

TEST_F(FinalRefusals, WaitUntilAnOldEtcdHasBeenCorrected) {
  const sim::Etcd::Copy copy = outgrow_a_copy();
  kill_g1();
  put_back(copy);
  start_g1();
  EXPECT_FALSE(comes_to_refuse_for_good());
  start_controller("c1");
  EXPECT_FALSE(comes_to_refuse_for_good());
  EXPECT_TRUE(age->has_heard_a_leader());
  EXPECT_EQ(token_at("g1", "older"), "first");

  // The corrections then reach the gateway only by its watch, which is late.
  world.fabric.cut(sim::Etcd::kMachine, "g1");
  for (const char* id : {"a1", "a2", "a3"}) start_archiver(id);
  await_register();
  world.fabric.mend(sim::Etcd::kMachine, "g1");
  ASSERT_TRUE(comes_to_refuse_for_good());
  EXPECT_EQ(token_at("g1", "older"), "second");
  EXPECT_FALSE(gateways.at("g1").agent->are_all_listed());
}

TEST_F(FinalRefusals, BeginOnlyWithEveryCorrection) {
  const sim::Etcd::Copy copy = outgrow_a_copy();
  kill_g1();
  put_back(copy);
  start_g1();
  start_controller("c1");
  for (const char* id : {"a1", "a2", "a3"}) start_archiver(id);
  ASSERT_TRUE(eventually([this] {
    age->review();
    return refuses_for_good();
  }));
  EXPECT_EQ(token_at("g1", "older"), "second");
  EXPECT_FALSE(gateways.at("g1").agent->are_all_listed());
}

TEST_F(FinalRefusals, EndIfEtcdWasPutBackWhileTheGatewayWasAway) {
  start_g1();
  start_cluster(6, 0, 1);
  start_archivers();
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  ASSERT_TRUE(comes_to_refuse_for_good());
  cut_from_etcd("g1");
  world.fabric.cut("c1", "g1");
  start_gateway("g2");
  wait(5s);
  const sim::Etcd::Copy copy = world.etcd.copy();
  ASSERT_TRUE(replace_token("shop", "second"));
  kill("g2");
  put_back(copy);
  world.fabric.mend(sim::Etcd::kMachine, "g1");
  world.fabric.mend("g1", sim::Etcd::kMachine);
  EXPECT_FALSE(comes_to_refuse_for_good());
}

// This is an open bug, so the promise is expected to fail.
TEST_F(FinalRefusals, OpenBugEndAsSoonAsAGatewayIsCutOff) {
  start_cluster(3, 0, 1);
  start_gateway("g2");
  wait(2s);
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  start_g1();
  ASSERT_TRUE(comes_to_refuse_for_good());
  ASSERT_EQ(record("shop").assignment.gateway.value, "g2");
  cut_from_etcd("g1");
  world.fabric.cut("c1", "g1");
  ASSERT_TRUE(replace_token("shop", "second"));
  const bool is_false = refuses_for_good() && token_at("g1", "shop") != "second";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_false), "is_false");
}

TEST_F(FinalRefusals, GoOnWithNoControllerThoughEtcdWasAwayForAWhile) {
  outgrow_a_copy();
  kill("c1");
  wait(2s);
  cut_from_etcd("g1");
  wait(5s);
  EXPECT_FALSE(refuses_for_good());
  world.fabric.mend(sim::Etcd::kMachine, "g1");
  world.fabric.mend("g1", sim::Etcd::kMachine);
  EXPECT_TRUE(comes_to_refuse_for_good());
}

TEST_F(FinalRefusals, NeedNoArchiverUnderALeaderThatSawEtcdAgreeWithThem) {
  outgrow_a_copy();
  start_controller("c2");
  wait(2s);
  for (const char* id : {"a1", "a2", "a3"}) kill_archiver(id);
  kill("c1");
  kill_g1();
  start_g1();
  EXPECT_TRUE(comes_to_refuse_for_good());
}

class MovedGuests : public CallersTokens {
 protected:
  MovedGuests() { past_limits = {.recent = 0, .batch = 1}; }

  Deployment from_file(const std::string& former, const std::string& name, const std::string& token,
                       RestoredAs how) const {
    Deployment restore{.spec = spec_of(name, "ann", token), .file = BackupSource{"ann", former}};
    restore.spec.archive.value.restored_as = how;
    restore.spec.inherited_key_seed = {to_hex(sha256(key_seed))};
    return restore;
  }
  void stop_by_force(const std::string& name, const std::string& final_state = {}) {
    const StopTerms terms{.is_forced = true, .final_state = final_state};
    ASSERT_TRUE(ask([&](auto done) { leader().stop(name, std::nullopt, done, {}, terms); }));
  }
  // With no `token`, it keeps the one that it has.
  void rename(const std::string& former, const std::string& name, std::string token = {},
              const Tenant& tenant = "ann") {
    if (token.empty()) token = record(former).spec.caller_token_hash;
    const auto state = std::make_shared<const Bytes>("the last state of " + former);
    stop_by_force(former, to_hex(sha256(*state)));
    Deployment move = from_file(former, name, token, RestoredAs::kMove);
    move.origin = state;
    move.spec.tenant = tenant;
    const Outcome<GuestStatus> moved = start(move);
    ASSERT_TRUE(moved) << moved.error().message;
  }
  // Of a backup that was taken under that name and token.
  std::string token_of_copy(const std::string& former, const std::string& token) {
    const std::string name = fmt::format("copy-{}", ++copies_);
    return start(from_file(former, name, token, RestoredAs::kFork)).value().spec.caller_token_hash;
  }

  std::string key_seed = "of the first shop";  // Every state of a guest has the same.

 private:
  int copies_ = 0;
};

TEST_F(MovedGuests, AnEarlierBackupGetsNoTokenThatWasReplacedUnderALaterName) {
  start_cluster(12);
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  rename("shop", "store");
  ASSERT_TRUE(replace_token("store", "second"));
  EXPECT_EQ(token_of_copy("shop", "first"), "second");

  rename("store", "market");
  ASSERT_TRUE(replace_token("market", "third"));
  stop_by_force("market");
  churn(3, "somebody");
  ASSERT_TRUE(eventually([this] { return count_keys(cluster::keys::kWithdrawn + "ann/") <= 1; }));
  kill(leader_id());
  EXPECT_EQ(token_of_copy("shop", "first"), "third");
  EXPECT_EQ(token_of_copy("store", "second"), "third");
}

TEST_F(MovedGuests, ATokenThatTheMoveItselfReplacesStaysReplaced) {
  start_cluster(12);
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  rename("shop", "store", "second");
  EXPECT_EQ(token_of_copy("shop", "first"), "second");
}

TEST_F(MovedGuests, ALaterGuestOfTheOldNameKeepsItsOwnToken) {
  start_cluster(12);
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  rename("shop", "store");
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  ASSERT_TRUE(replace_token("store", "second"));
  EXPECT_EQ(token_of_copy("shop", "first"), "second");
  key_seed = "of the second shop";
  EXPECT_EQ(token_of_copy("shop", "first"), "first");
}

// This is an open bug, so the promise is expected to fail.
TEST_F(MovedGuests, OpenBugAnEarlierBackupGetsNoTokenThatALaterTenantHasReplaced) {
  start_cluster(12);
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  rename("shop", "store", {}, "bob");
  ASSERT_TRUE(replace_token("store", "second"));
  const bool is_back = token_of_copy("shop", "first") == "first";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_back), "is_back");
}

TEST_F(MovedGuests, WhatACopyWithdrawsIsItsOwnAffair) {
  start_cluster(12);
  ASSERT_TRUE(start({spec_of("shop", "ann", "first")}));
  ASSERT_EQ(token_of_copy("shop", "first"), "first");
  ASSERT_TRUE(replace_token("copy-1", "for tests"));
  EXPECT_EQ(token_of_copy("shop", "first"), "first");
}

}  // namespace
}  // namespace tercet::controller
