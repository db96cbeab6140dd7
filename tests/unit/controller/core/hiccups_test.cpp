// A command that needs a node which has only just fallen silent waits, and is not refused.
#include "controller/policy/timings.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class Hiccups : public Stage {
 protected:
  // Returns once the leader has found the node down.
  template <class Nodes>
  void silence(Node& node, Duration length, Nodes Status::*nodes) {
    wait(1s);
    node.process.loop.pause_for(length);
    ASSERT_TRUE(eventually([&] {
      const Status status = leader().status().value();
      return std::ranges::any_of(status.*nodes, [](const auto& each) { return !each.up; });
    }));
  }

  Outcome<GuestStatus> deploy_as_tenant(GuestSpec spec) {
    spec.tenant = "acme";
    const Deployment deployment{.spec = spec, .wasm = "module", .by = {.tenant = "acme"}};
    return ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); });
  }
  Outcome<GuestStatus> move_to(const std::string& gateway) {
    return ask<GuestStatus>([&](auto done) { leader().move("shop", {gateway}, done); });
  }

  static constexpr Duration kHiccup = 1900ms;
};

TEST_F(Hiccups, ADeploymentWaitsForAHost) {
  start_cluster(3);
  silence(hosts.at("h1"), kHiccup, &Status::hosts);
  EXPECT_TRUE(deploy("shop"));
}

TEST_F(Hiccups, ADeploymentWaitsForAGateway) {
  start_cluster(3, 1, 1);
  silence(gateways.at("g1"), kHiccup, &Status::gateways);
  EXPECT_TRUE(deploy("shop"));
}

TEST_F(Hiccups, ATenantsDeploymentWaitsForTheHostOfItsFourthReplica) {
  start_cluster(4);
  silence(hosts.at("h4"), kHiccup, &Status::hosts);
  EXPECT_TRUE(deploy_as_tenant({.name = "shop", .asks_for_four_replicas = {true}}));
}

TEST_F(Hiccups, ADeploymentIsRefusedOnceTheHostIsLost) {
  start_cluster(3);
  silence(hosts.at("h1"), 1h, &Status::hosts);
  const Duration began = world.scheduler.now();
  EXPECT_EQ(deploy("shop").error().kind, Refusal::Kind::kNoRoom);
  EXPECT_LT(world.scheduler.now() - began, 1100ms);
}

TEST_F(Hiccups, ADeploymentDoesNotWaitForAHostThatHasEnded) {
  start_cluster(3);
  kill("h1");
  wait(200ms);
  const Duration began = world.scheduler.now();
  EXPECT_EQ(deploy("shop").error().kind, Refusal::Kind::kNoRoom);
  EXPECT_LT(world.scheduler.now() - began, 100ms);
}

TEST_F(Hiccups, AMoveIsToBeTriedAgainUntilTheGatewayIsLost) {
  start_cluster(3);
  ASSERT_EQ(deploy("shop")->assignment.gateway.value, "g1");
  silence(gateways.at("g2"), 1h, &Status::gateways);
  EXPECT_EQ(move_to("g2").error().kind, Refusal::Kind::kNotYet);
  wait(timings::kLost);
  EXPECT_EQ(move_to("g2").error().kind, Refusal::Kind::kNotFound);
}

TEST_F(Hiccups, AnUpgradeToFourReplicasIsToBeTriedAgainUntilTheSpareHostIsLost) {
  start_cluster(4);
  const GuestSpec shop = deploy("shop", {{"h1"}, {"h2"}, {"h3"}})->spec;
  UpgradeOrder order{"id", shop, {revision_of(shop)}};
  order.upgrade.to.asks_for_four_replicas = {true};
  const auto upgrade = [&] {
    return ask<GuestStatus>([&](auto done) { leader().upgrade(order, done); });
  };
  silence(hosts.at("h4"), 1h, &Status::hosts);
  EXPECT_EQ(upgrade().error().kind, Refusal::Kind::kNotYet);
  wait(timings::kLost);
  EXPECT_EQ(upgrade().error().kind, Refusal::Kind::kNoRoom);
}

TEST_F(Hiccups, TheLeadersRevocationIsToBeTriedAgainUntilTheOtherControllerIsLost) {
  start_cluster(3);
  const std::string id = leader_id();
  const auto revoke = [&] { return ask([&](auto done) { leader().revoke(id, done); }); };
  silence(controllers.at(id == "c1" ? "c2" : "c1"), 1h, &Status::controllers);
  EXPECT_EQ(revoke().error().kind, Refusal::Kind::kNotYet);
  wait(timings::kLost);
  EXPECT_EQ(revoke().error().kind, Refusal::Kind::kConflict);
}

}  // namespace
}  // namespace tercet::controller
