// etcd is restored from an old copy, and no host that knows better says a word.
#include "cluster/records/keys.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

class AnOldCopy : public Stage {
 protected:
  void SetUp() override {
    start_cluster(6, 1, 2);
    ASSERT_TRUE(deploy("moved", {{"h1"}, {"h2"}, {"h3"}}));
    ASSERT_TRUE(deploy("still", {{"h3"}, {"h4"}, {"h5"}}));
    wait(1s);
    old = world.etcd.copy();
    kill("h1");
    ASSERT_TRUE(eventually([&] { return !sits_on("moved", "h1"); }));
    wait(1s);
    newest = world.etcd.copy();
  }

  // After a loss of power everywhere.
  void restore(const sim::Etcd::Copy& copy, std::initializer_list<const char*> started) {
    for (const char* id : {"c1", "c2", "c3", "g1", "h1", "h2", "h3", "h4", "h5", "h6"}) kill(id);
    for (auto& [id, disk] : disks) disk->lose_power();
    wait(5s);
    world.etcd.restore(copy);
    for (const char* id : started) start_controller(id);
    start_gateway("g1");
    for (const char* id : {"h1", "h2", "h3", "h4", "h5", "h6"}) start_host(id);
  }
  bool is_suspended(const std::string& name) {
    wait(3s);
    return record(name).suspended;
  }

  sim::Etcd::Copy old, newest;
};

TEST_F(AnOldCopy, NeverGivesAGatewayAGuestWhoseSeatsHaveMovedAndThatIsNotSuspended) {
  const GuestId moved = record("moved").spec.id;
  restore(old, {"c1"});
  ASSERT_TRUE(eventually([&] { return gateways.at("g1").guests.contains(moved); }));
  EXPECT_TRUE(record("moved").suspended);
  EXPECT_THAT(status("moved").reason, HasSubstr("etcd is older than the memory of c1"));
  EXPECT_FALSE(is_suspended("still"));
}

TEST_F(AnOldCopy, IsKnownToALeaderWithANewDiskByWhatAnotherControllerRemembers) {
  restore(old, {"c3"});
  ASSERT_EQ(leader_id(), "c3");
  start_controller("c2");
  EXPECT_TRUE(is_suspended("moved"));
  EXPECT_FALSE(is_suspended("still"));
}

TEST_F(AnOldCopy, MakesNoControllerForgetWhileItIsInForce) {
  restore(old, {"c1", "c2"});
  ASSERT_TRUE(is_suspended("moved"));
  restore(old, {"c1", "c2"});
  EXPECT_TRUE(is_suspended("moved"));
  restore(newest, {"c1", "c2"});
  EXPECT_FALSE(is_suspended("moved"));
}

TEST_F(AnOldCopy, ServesTheGuestAgainOnceItsRecoveryIsForced) {
  recoveries_held = true;
  restore(old, {"c1", "c2"});
  ASSERT_TRUE(is_suspended("moved"));
  ASSERT_TRUE(ask([&](auto done) { leader().force_recovery("moved", done); }));
  EXPECT_FALSE(is_suspended("moved"));
  EXPECT_EQ(count_keys(cluster::keys::kRemembered), 0);
  kill(leader_id());
  EXPECT_FALSE(is_suspended("moved"));
}

TEST_F(AnOldCopy, IsKnownAfterAWriteHasFailedOrAFileHasRotted) {
  disks.at("c1")->rot("lineages", 20);
  disks.at("c1")->fail_after(0);
  restore(newest, {"c1"});
  EXPECT_FALSE(is_suspended("moved"));
  disks.at("c1")->repair();
  wait(3s);
  restore(old, {"c1"});
  EXPECT_TRUE(is_suspended("moved"));
}

}  // namespace
}  // namespace tercet::controller
