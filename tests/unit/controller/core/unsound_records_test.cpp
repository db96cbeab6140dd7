// A guest's record that breaks the rules costs at most that guest, whoever wrote it.
#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using namespace cluster;
using Damage = void (*)(GuestRecord&);

Member member(const std::string& host) { return {{host}, host + ":1", host}; }

class UnsoundRecords : public Stage {
 protected:
  void SetUp() override {
    start_cluster(8, 1, 1);
    ASSERT_TRUE(deploy("shop", {{"h1"}, {"h2"}, {"h3"}}));
    ASSERT_TRUE(deploy("other", {{"h4"}, {"h5"}, {"h6"}}));
    wait(1s);
    sound = record("shop");
    world.etcd.on_revision = [](const auto&) {};
  }

  // With no controller running.
  void write(Damage damage) {
    kill("c1");
    GuestRecord guest = sound;
    guest.assignment.version += 10 * ++writes;
    damage(guest);
    const Bytes spec = encode(guest.spec);
    const std::string key = keys::replica_config({"h1"}, sound.spec.id);
    auto placement = parse_record<PlacementRecord>(*world.etcd.list(key).items.at(0).value).value();
    guest.spec_checksum = placement.config->spec_checksum = checksum(spec);
    std::vector<Store::Write> all{{key, print_record(placement)}, {key + keys::kSpecSuffix, spec}};
    std::ranges::move(writes_of(guest), std::back_inserter(all));
    std::ranges::move(writes_of_spec("shop", spec), std::back_inserter(all));
    world.etcd.commit({.writes = all});
    wait(1s);
  }
  const Assignment& at_gateway() { return gateways.at("g1").guests.at(sound.spec.id); }
  Assignment in_etcd() {
    const Store::Item item = world.etcd.list(keys::kGuests + "shop").items.at(0);
    return parse_record<GuestRecord>(*item.value).value().assignment;
  }

  GuestRecord sound;
  uint64_t writes = 0;
};

// Commit 9f02c04a wrote the first of these, so an etcd may still hold it.
TEST_F(UnsoundRecords, ALearnerOrStandbyThatMakesNoSenseIsIgnoredAndThenTakenOut) {
  const Damage damages[] = {
      [](GuestRecord& guest) {
        guest.assignment.learner = {member("h7"), {"h8"}};
      },
      [](GuestRecord& guest) {
        guest.assignment.learner = {member("h2"), {"h1"}};
      },
      [](GuestRecord& guest) { guest.assignment.standby = {member("h2")}; },
      [](GuestRecord& guest) {
        guest.assignment.learner = {member("h7"), {"h1"}};
        guest.assignment.standby = {member("h8")};
      },
  };
  for (const Damage damage : damages) {
    write(damage);
    ASSERT_FALSE(at_gateway().extra()) << "damage " << writes;
    EXPECT_EQ(at_gateway().version, in_etcd().version);
    start_controller("c1");
    EXPECT_TRUE(eventually([&] { return !in_etcd().extra(); })) << "damage " << writes;
    EXPECT_TRUE(leader().guest_status("shop"));
  }
}

TEST_F(UnsoundRecords, NodesGoOnAsTheyWereIfTheSeatsOrSettingsMakeNoSense) {
  const Damage damages[] = {
      [](GuestRecord& guest) { guest.assignment.seats.clear(); },
      [](GuestRecord& guest) { guest.assignment.seats.resize(9, member("h7")); },
      [](GuestRecord& guest) { guest.assignment.seats[1] = guest.assignment.seats[0]; },
      [](GuestRecord& guest) { guest.assignment.forgotten = {{"h7"}}; },
      [](GuestRecord& guest) { guest.spec.timing.tick = 0ms; },
      [](GuestRecord& guest) { guest.spec.mips = 0; },
      [](GuestRecord& guest) { guest.spec.upgrade.emplace(); },
      [](GuestRecord& guest) { guest.spec.first_revision.emplace(); },
  };
  for (const Damage damage : damages) {
    write(damage);
    ASSERT_EQ(at_gateway(), sound.assignment) << "damage " << writes;
    EXPECT_EQ(stored_spec(hosts.at("h1").configs.at(0).spec), encode(sound.spec));
    start_controller("c1");
    EXPECT_TRUE(status("shop").is_quarantined);
    EXPECT_TRUE(leader().guest_status("other"));
  }
}

TEST_F(UnsoundRecords, OneThatCannotBeReadIsNotTakenForADeletion) {
  kill("c1");
  world.etcd.commit({.writes = {{keys::kGuests + "shop", "{"},
                                {keys::replica_config({"h1"}, sound.spec.id), "{"}}});
  wait(1s);
  EXPECT_TRUE(gateways.at("g1").guests.contains(sound.spec.id));
  EXPECT_EQ(hosts.at("h1").configs.size(), 1);
}

}  // namespace
}  // namespace tercet::controller
