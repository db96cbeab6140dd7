// A guest's environment is in etcd only under a key that etcd never has.
#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using namespace cluster;

class EnvKeysOfGuests : public Stage {
 protected:
  void deploy_with_env(Done<GuestStatus> done) {
    leader().deploy(
        {.spec = {.name = "shop", .env = env}, .wasm = "module", .on = {{"h1"}, {"h2"}, {"h3"}}},
        std::move(done));
  }
  bool has_env(const std::string& host) {
    return !hosts.at(host).configs.empty() && hosts.at(host).configs[0].spec.env == env;
  }

  const std::vector<std::string> env{"BANK_KEY=very secret"};
};

TEST_F(EnvKeysOfGuests, EtcdHasNeitherTheEnvironmentNorItsKey) {
  start_cluster(3, 1, 1);
  const GuestSpec spec = ask<GuestStatus>([&](auto done) { deploy_with_env(done); }).value().spec;
  ASSERT_EQ(spec.env_key.value.size(), kEnvKeySize);
  EXPECT_TRUE(has_env("h1"));
  for (const Store::Item& item : world.etcd.list("/").items) {
    EXPECT_EQ(item.value->find("very secret"), Bytes::npos) << item.key;
    EXPECT_EQ(item.value->find(spec.env_key.value), Bytes::npos) << item.key;
  }
}

TEST_F(EnvKeysOfGuests, OneSeatIsEnoughToGiveItToANewLeaderGatewayAndSeat) {
  start_cluster(5, 1, 1);
  ASSERT_TRUE(ask<GuestStatus>([&](auto done) { deploy_with_env(done); }));
  for (const char* node : {"c1", "g1", "h1", "h2"}) kill(node);
  start_controller("c1");
  start_gateway("g1");
  start_host("h2");
  EXPECT_TRUE(eventually([&] { return has_env("h2") && (has_env("h4") || has_env("h5")); }));
  EXPECT_EQ(status("shop").spec.env, env);
}

TEST_F(EnvKeysOfGuests, ADeploymentThatEtcdListsSurvivesABlackoutAndALostDisk) {
  start_cluster(3, 1, 1);
  gateways.at("g1").unreachable = {"h1", "h2", "h3"};
  deploy_with_env([](const auto&) {});
  ASSERT_TRUE(eventually([&] { return count_keys(keys::kGuests) == 1; }));
  const std::string key = env_key_name(record("shop").spec);
  const auto shelf_of_h2 = hosts.at("h2").modules, shelf_of_h3 = hosts.at("h3").modules;
  for (const char* node : {"c1", "g1", "h1", "h2", "h3"}) kill(node);
  start_controller("c1");
  start_host("h1");
  wait(20s);
  EXPECT_TRUE(hosts.at("h1").configs.empty());
  start_host("h2");
  start_host("h3");
  hosts.at("h2").modules = shelf_of_h2;
  hosts.at("h3").modules = shelf_of_h3;
  EXPECT_FALSE(may_drop("h2", key, 20s)) << "The guest has not started.";

  start_gateway("g1");
  ASSERT_EQ(count_keys(keys::kGuests), 1);
  ASSERT_TRUE(eventually([&] { return status("shop").state == GuestState::kServing; }));
  EXPECT_TRUE(has_env("h1") && has_env("h2") && has_env("h3"));
  EXPECT_TRUE(may_drop("h2", key));
}

TEST_F(EnvKeysOfGuests, AGuestsFirstVariablesWaitUntilANewLeaderHasItsKey) {
  start_cluster(3, 1, 1);
  const GuestSpec spec = deploy("shop").value().spec;
  for (const char* node : {"c1", "g1", "h1", "h2", "h3"}) kill(node);
  start_cluster(3, 1, 1);
  UpgradeOrder order{"order", spec, {revision_of(spec)}};
  order.upgrade.to.env = env;
  std::optional<Refusal> refusal;
  const Lifetime asker;
  leader().upgrade(
      order, asker.guard([&](const Outcome<GuestStatus>& outcome) { refusal = outcome.error(); }));
  wait(1s);
  for (const Store::Item& item : world.etcd.list("/").items)
    EXPECT_EQ(item.value->find("very secret"), Bytes::npos) << item.key;
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->kind, Refusal::Kind::kNotYet);
}

TEST_F(EnvKeysOfGuests, AnUpgradeCanEndWhileTheLeaderLacksTheKey) {
  GuestSpec spec{.format = Format::kFourth, .env = {"OLD=1"}};
  const Bytes key(kEnvKeySize, 'k');
  set_env_key(spec, key);
  spec.upgrade = {revision_of(spec)};
  spec.upgrade->to.env = env;
  const GuestSpec stored = decode<GuestSpec>(ByteView(stored_spec(spec))).value();
  EXPECT_EQ(stored_spec(stored), stored_spec(spec));
  GuestSpec after = upgraded(stored, stored.upgrade->to, {});
  EXPECT_FALSE(decrypt_env(after, Bytes(kEnvKeySize, 'x')));
  ASSERT_TRUE(decrypt_env(after, key));
  EXPECT_EQ(after.env, env);
}

}  // namespace
}  // namespace tercet::controller
