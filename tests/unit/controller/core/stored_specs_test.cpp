#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using namespace cluster;
using StoredSpecs = Stage;

TEST_F(StoredSpecs, AFailoverWritesNoMoreForAGuestWithLongSettings) {
  start_cluster(6);
  for (const auto& [name, size] : {std::pair("long", 23'000), {"slim", 1}}) {
    const GuestSpec spec{.name = name, .env = {"A=" + std::string(size, '\1')}};
    ASSERT_TRUE(ask<GuestStatus>([&](auto done) {
      leader().deploy({.spec = spec, .wasm = "module", .gateway = GatewayId{"g1"}}, done);
    }));
  }
  const Store::Revision before = world.etcd.revision();
  kill("g1");
  ASSERT_TRUE(eventually([&] { return gateways.at("g2").guests.size() == 2; }));
  size_t written = 0;
  for (const Store::Item& item : world.etcd.list("/tercet/").items) {
    if (item.modified > before) written += item.value->size();
  }
  EXPECT_LT(written, 8000u);
  EXPECT_EQ(gateways.at("g2").agent->find("long").spec->env.at(0).size(), 23'002u);
}

// The leader writes both at once, but its news of a later record can overtake a node's watch.
TEST_F(StoredSpecs, ANodeThatHearsOfARecordBeforeItsSpecGoesOnAsItWasUntilThatComes) {
  start_cluster(3, 1, 1);
  ASSERT_TRUE(deploy("shop"));
  GuestRecord guest = record("shop");
  kill("c1");
  guest.spec.env = {"NEW=1"};
  const Bytes spec = encode(guest.spec);
  const std::string config_key = keys::replica_config({"h1"}, guest.spec.id);
  auto placement =
      parse_record<PlacementRecord>(*world.etcd.list(config_key).items.at(0).value).value();
  guest.spec_checksum = placement.config->spec_checksum = checksum(spec);
  const Epoch old_epoch = guest.assignment.epoch;
  placement.config->epoch = guest.assignment.epoch = {old_epoch.value + 1};
  const auto expect_on_both = [&](Epoch epoch, size_t variables) {
    wait(1s);
    const GatewayAgent::Route route = gateways.at("g1").agent->find("shop");
    const ReplicaConfig& config = hosts.at("h1").configs.at(0);
    EXPECT_EQ(std::pair(route.epoch, route.spec->env.size()), std::pair(epoch, variables));
    EXPECT_EQ(std::pair(config.epoch, config.spec.env.size()), std::pair(epoch, variables));
  };

  world.etcd.on_revision = [](const auto&) {};
  world.etcd.commit({.writes = writes_of(guest)});
  world.etcd.commit({.writes = {{config_key, print_record(placement)}}});
  expect_on_both(old_epoch, 0);
  world.etcd.commit({.writes = writes_of_spec("shop", spec)});
  world.etcd.commit({.writes = {{config_key + keys::kSpecSuffix, spec}}});
  expect_on_both(guest.assignment.epoch, 1);
}

}  // namespace
}  // namespace tercet::controller
