// What gateways follow of etcd, and how the leader keeps that.
#include "cluster/records/keys.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using namespace cluster;

class Directories : public Stage {
 protected:
  bool is_whole() { return count_keys(keys::kDirectoryIsWhole) == 1; }
  Gateway& owner_of(const std::string& name) {
    return gateways.at(record(name).assignment.gateway.value);
  }
  Gateway& other_than_owner_of(const std::string& name) {
    return gateways.at(record(name).assignment.gateway.value == "g1" ? "g2" : "g1");
  }
  bool is_routed(const std::string& name) {
    const GatewayAgent::Route route = other_than_owner_of(name).agent->find(name);
    return route.spec && route.owner_relay == record(name).assignment.gateway.value + ":2" &&
           route.epoch == record(name).assignment.epoch && owner_of(name).agent->find(name).local;
  }
  void replace_a_seat(const std::string& name, Duration patience = 1s) {
    const std::string seat = record(name).assignment.seats.front().host.value;
    kill(seat);
    EXPECT_TRUE(eventually([&] { return !sits_on(name, seat); }, patience));
  }
};

TEST_F(Directories, ARepairReachesNoGatewayButTheOwner) {
  start_cluster(6);
  ASSERT_TRUE(deploy("shop"));
  wait(2s);
  DirectoryFollower& bystander = other_than_owner_of("shop").agent->directory();
  const Store::Revision before = bystander.revision();
  replace_a_seat("shop");
  wait(3s);
  EXPECT_EQ(bystander.revision(), before);
  EXPECT_EQ(owner_of("shop").guests.at(record("shop").spec.id), record("shop").assignment);
  EXPECT_TRUE(is_routed("shop"));
}

TEST_F(Directories, EveryGatewayFollowsAMoveAndAStopLeavesNoCopy) {
  start_cluster(6);
  ASSERT_TRUE(deploy("shop"));
  const GatewayId to{record("shop").assignment.gateway.value == "g1" ? "g2" : "g1"};
  ASSERT_TRUE(ask<GuestStatus>([&](auto done) { leader().move("shop", to, done); }));
  EXPECT_TRUE(eventually([&] { return is_routed("shop"); }, 100ms));
  EXPECT_EQ(count_keys(keys::kOwned), 1u);

  ASSERT_TRUE(stop("shop"));
  wait(100ms);
  for (const auto& [id, gateway] : gateways) EXPECT_FALSE(gateway.agent->find("shop").spec) << id;
  EXPECT_EQ(count_keys(keys::kOwned) + count_keys(keys::in_directory(keys::kGuests)) +
                count_keys(keys::in_directory(keys::kSpecs)),
            0u);
}

TEST_F(Directories, NoRouteIsLostWhileTheFormatRises) {
  formats_of_hosts.newest = number_of(kOldestFormat);
  start_cluster(21);
  std::vector<std::string> names;
  for (int n = 0; n < 40; ++n) ASSERT_TRUE(deploy(names.emplace_back(fmt::format("shop{}", n))));
  wait(1s);
  ASSERT_FALSE(is_whole());

  formats_of_hosts = known_formats();
  for (int n = 1; n <= 21; ++n) {
    kill(fmt::format("h{}", n));
    start_host(fmt::format("h{}", n));
  }
  const auto is_any_lost = [&] {
    return !std::ranges::all_of(names, [&](const std::string& name) { return is_routed(name); });
  };
  EXPECT_FALSE(eventually(is_any_lost, 3s));
  EXPECT_TRUE(is_whole());
  EXPECT_EQ(count_keys(keys::kOwned), names.size());
  for (const std::string& name : names) EXPECT_EQ(record(name).assignment.epoch, Epoch{1});
}

TEST_F(Directories, WhatIsDamagedOrMissingIsWrittenAgain) {
  start_cluster(6);
  ASSERT_TRUE(deploy("shop"));
  wait(1s);
  const auto values = [&] {
    std::map<std::string, Bytes> all;
    for (const Store::Item& item : world.etcd.list(keys::kDirectory).items)
      all[item.key] = item.key.starts_with(keys::in_directory(keys::kGuests)) ? "" : *item.value;
    return all;
  };
  const auto before = values();
  for (const bool is_led : {true, false}) {
    if (!is_led) kill(leader_id());
    world.etcd.commit({.writes = {{keys::in_directory(keys::kGuests) + "shop", "damaged"},
                                  {keys::in_directory(keys::kSpecs) + "shop", std::nullopt},
                                  {keys::in_directory(keys::kSpecs) + "stray", "damaged"},
                                  {keys::kDirectoryIsWhole, std::nullopt}}});
    EXPECT_FALSE(eventually([&] { return !is_routed("shop"); }, 3s));
    EXPECT_EQ(values(), before);
  }
  start_gateway("g3");
  EXPECT_TRUE(eventually([&] { return gateways.at("g3").agent->find("shop").spec != nullptr; }));
}

TEST_F(Directories, AnOwnerThatHasMissedItsRecordIsToldAgain) {
  start_cluster(6, 2, 1);
  ASSERT_TRUE(deploy("shop"));
  wait(1s);
  // As if the leader's news had been lost, and the watch had stalled.
  const std::string key = keys::owned_by(record("shop").assignment.gateway) + "shop";
  Store::Item stale = world.etcd.list(key).items.at(0);
  stale.modified = world.etcd.revision() + 4;
  owner_of("shop").agent->directory().foresee({stale});
  replace_a_seat("shop", 4s);
}

TEST_F(Directories, ARecordThatWaitsToBeCommittedIsNotWrittenAgain) {
  start_cluster(6, 2, 1);
  ASSERT_TRUE(deploy("shop"));
  wait(1s);
  const std::string entry = keys::in_directory(keys::kGuests + "shop");
  const Store::Revision written = world.etcd.list(entry).items.at(0).modified;
  // Some seconds of other transactions are ahead of the repair's.
  world.etcd.latency = 200ms;
  for (int count = 0; count < 8000; ++count) leader().note({.verb = "move"}, [](auto) {}, {});
  const sim::Instant began = world.scheduler.now();
  replace_a_seat("shop", 30s);
  ASSERT_GT(world.scheduler.now() - began, 4s);
  wait(2s);
  EXPECT_EQ(world.etcd.list(entry).items.at(0).modified, written);
}

}  // namespace
}  // namespace tercet::controller
