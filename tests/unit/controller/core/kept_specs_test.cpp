// A seat says that it keeps later settings than etcd has. Only the controllers' seal makes it so.
#include "cluster/records/env_encryption.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "controller/state/seal.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class LaterSettings : public Stage {
 protected:
  void SetUp() override {
    start_cluster(3, 1, 1);
    ASSERT_TRUE(deploy("shop"));
    wait(1s);
  }

  static void upgrade(GuestSpec& spec) {
    spec.first_revision = revision_of(spec);
    spec.revision = 1;
    spec.env = {"LATER=1"};
  }
  static void seal(const std::string& host, ReplicaConfig& config) {
    config.seal = seal_of("", {host}, config, sha256(cluster::stored_spec(config.spec)));
  }
  void keep(const std::string& id, const ReplicaConfig& config) {
    Host& host = hosts.at(id);
    host.holdings = {{config, std::nullopt, config.epoch, 9, true}};
    host.kept = {KeptReplica::under(config)};
    host.agent->publish({host.kept});
    wait(2s);
  }
  uint64_t revision() { return record("shop").spec.revision; }
};

class LaterFormat : public Stage {};

TEST_F(LaterFormat, IsTakenFromAGuestsLogThoughEtcdListsAnOldHost) {
  formats_of_hosts.newest = number_of(kOldestFormat);
  start_cluster(1, 1, 1);
  formats_of_hosts = known_formats();
  for (const char* host : {"h2", "h3", "h4"}) start_host(host);
  wait(2s);
  ASSERT_TRUE(deploy("shop", {{"h2"}, {"h3"}, {"h4"}}));
  kill("h1");
  wait(3s);
  ASSERT_EQ(record("shop").assignment.format, kOldestFormat);
  format_of_logs = Format{known_formats().newest};
  wait(3s);
  EXPECT_EQ(record("shop").assignment.format, Format{known_formats().newest});
}

TEST_F(LaterSettings, AreTakenFromOneSeatUnderAWholeSeal) {
  ReplicaConfig config = hosts.at("h1").configs.at(0);
  upgrade(config.spec);
  seal("h1", config);
  keep("h1", config);
  EXPECT_EQ(status("shop").spec.env, config.spec.env);
}

TEST_F(LaterSettings, ThatOneSeatHasMadeUpAreNot) {
  ReplicaConfig config = hosts.at("h1").configs.at(0);
  upgrade(config.spec);
  keep("h1", config);
  EXPECT_EQ(revision(), 0u);
}

TEST_F(LaterSettings, BringBackAnUpgradeUnderWayOnlyIfItsModuleIsToBeHad) {
  ReplicaConfig config = hosts.at("h1").configs.at(0);
  config.spec.first_revision = revision_of(config.spec);
  Revision& next = config.spec.upgrade.emplace(revision_of(config.spec)).to;
  next.number = 1;
  next.module = to_hex(sha256("nowhere"));
  seal("h1", config);
  keep("h1", config);
  EXPECT_FALSE(record("shop").spec.upgrade);
  next.module = config.spec.module;
  ++config.version;
  seal("h1", config);
  keep("h1", config);
  EXPECT_TRUE(record("shop").spec.upgrade);
}

TEST_F(LaterSettings, DoNotBringBackACallersTokenThatWasRevokedMeanwhile) {
  ReplicaConfig config = hosts.at("h1").configs.at(0);
  config.spec.caller_token_hash = "revoked";
  upgrade(config.spec);
  seal("h1", config);
  ASSERT_TRUE(ask([&](auto done) {
    leader().set_caller_token("shop", {TokenChange::Kind::kReplace, "new"}, done, {});
  }));
  keep("h1", config);
  EXPECT_EQ(revision(), 1u);
  EXPECT_EQ(record("shop").spec.caller_token_hash, "new");
}

class AnOpenOrder : public LaterSettings {
 protected:
  ReplicaConfig with_order(const std::string& host, const std::string& module) {
    ReplicaConfig config = hosts.at(host).configs.at(0);
    config.spec.first_revision = revision_of(config.spec);
    config.spec.upgrade = {.to = revision_of(config.spec), .nonce = 7};
    Revision& next = config.spec.upgrade->to;
    next.number = 1;
    next.module = to_hex(sha256(module));
    next.caller_token_hash = "ordered";
    seal(host, config);
    return config;
  }
  // Whether that host would serve in a later epoch of what etcd now has.
  bool is_followed(const std::string& host, const ReplicaConfig& kept) {
    ReplicaConfig config = hosts.at(host).configs.at(0);
    ++config.epoch.value;
    return config.follows(kept);
  }
};

TEST_F(AnOpenOrder, IsNotForgottenAndComesBackWithItsToken) {
  const ReplicaConfig kept = with_order("h1", "module");
  EXPECT_FALSE(is_followed("h1", kept));
  keep("h1", kept);
  EXPECT_TRUE(is_followed("h1", kept));
  upgrade_outcomes[kept.spec.id] = {.number = 1, .nonce = 7};
  ASSERT_TRUE(eventually([&] { return revision() == 1; }));
  EXPECT_EQ(record("shop").spec.caller_token_hash, "ordered");
}

TEST_F(AnOpenOrder, UndoesNoLaterChangeOfTheToken) {
  const ReplicaConfig kept = with_order("h1", "module");
  ASSERT_TRUE(ask([&](auto done) {
    leader().set_caller_token("shop", {TokenChange::Kind::kReplace, "new"}, done, {});
  }));
  keep("h1", kept);
  EXPECT_EQ(record("shop").spec.upgrade.value().to.caller_token_hash, "new");
}

TEST_F(AnOpenOrder, WithNoModuleIsGivenUpOnlyWhenTwoSeatsShowThatItNeverBegan) {
  const ReplicaConfig kept = with_order("h1", "nowhere");
  kill("h2");
  kill("h3");
  keep("h1", kept);
  wait(10s);
  EXPECT_FALSE(is_followed("h1", kept));
  start_host("h2");
  EXPECT_TRUE(eventually([&] { return is_followed("h1", kept); }));
  EXPECT_FALSE(record("shop").spec.upgrade);
}

TEST_F(AnOpenOrder, OfTwoSeatsDisplacesAnotherOfItsNumberOnceAndForAll) {
  const ReplicaConfig first = with_order("h1", "module"), second = with_order("h2", "module");
  leader().upgrade({"rival", first.spec, {revision_of(first.spec)}}, [](const auto&) {});
  wait(1s);
  const ReplicaConfig third = hosts.at("h3").configs.at(0);
  keep("h1", first);
  EXPECT_NE(record("shop").spec.upgrade.value().nonce, 7u);
  keep("h2", second);
  keep("h3", third);
  wait(10s);
  EXPECT_EQ(record("shop").spec.upgrade.value().nonce, 7u);
  EXPECT_TRUE(is_followed("h1", first) && is_followed("h3", third));
}

TEST_F(AnOpenOrder, ThatWasUndoneHoldsUpNoHostThatMissedItsEnd) {
  const GuestSpec before = record("shop").spec;
  leader().upgrade({"one", before, {revision_of(before)}, "new module"}, [](const auto&) {});
  wait(1s);
  const ReplicaConfig missed = hosts.at("h1").configs.at(0);
  upgrade_outcomes[before.id] = {1, "it trapped", missed.spec.upgrade.value().nonce};
  settled_upgrade = 1;
  wait(2s);
  EXPECT_EQ(modules_of(record("shop").spec).size(), 1u);
  EXPECT_TRUE(is_followed("h1", missed));
  const uint64_t version = record("shop").assignment.version;
  wait(2s);
  EXPECT_EQ(record("shop").assignment.version, version);
}

// A replica that replays its log tries that module again.
TEST_F(AnOpenOrder, ThatWasUndoneSinceTheCopyKeepsItsModule) {
  ReplicaConfig kept = with_order("h1", "tried");
  kept.spec.retired = {{std::exchange(kept.spec.upgrade, std::nullopt)->to.module, 1}};
  seal("h1", kept);
  EXPECT_FALSE(is_followed("h1", kept));
  keep("h1", kept);
  EXPECT_TRUE(is_followed("h1", kept));
  EXPECT_EQ(modules_of(record("shop").spec).size(), 2u);
}

// The gateway has noticed the restored etcd before the hosts have, or else nobody has.
TEST_F(LaterSettings, HaveAnUpgradeThatCameFirstTriedAgain) {
  for (const bool gateway_knows : {true, false}) {
    ReplicaConfig config = hosts.at("h1").configs.at(0);
    const GuestSpec before = config.spec;
    upgrade(config.spec);
    config.spec.revision = before.revision + 1;
    config.spec.env = {fmt::format("REVISION={}", config.spec.revision)};
    seal("h1", config);
    if (gateway_knows) upgrade_outcomes[before.id] = {config.spec.revision};
    wait(100ms);
    std::optional<Outcome<GuestStatus>> answer;
    leader().upgrade({"one", before, {revision_of(before)}},
                     [&](Outcome<GuestStatus> outcome) { answer = std::move(outcome); });
    wait(1s);
    keep("h1", config);
    ASSERT_TRUE(answer && !answer->has_value());
    EXPECT_EQ(answer->error().kind, Refusal::Kind::kNotYet) << answer->error().message;
    EXPECT_FALSE(record("shop").spec.upgrade);
  }
}

}  // namespace
}  // namespace tercet::controller
