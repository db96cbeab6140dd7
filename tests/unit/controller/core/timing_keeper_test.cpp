// What the leader tells gateways of the deadline and the bystanders.
#include "cluster/records/keys.h"
#include "stage.h"

namespace tercet::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ClusterTiming : public Stage {
 protected:
  ClusterTiming() { start_cluster(3, 1, 1); }

  void start_bystander(const std::string& id, const std::string& machine, bool has_shared_disk,
                       std::optional<Duration> deadline = {}) {
    Chief& chief = controllers.try_emplace(id, world, id).first->second;
    cluster::Context context = chief.context();
    context.deadline = deadline;
    const cluster::ControllerRecord self{
        {.id = id, .machine = machine}, id + ":0", id + ":2", has_shared_disk};
    chief.controller = Controller::open(context, self, /*expects_archivers=*/false).value();
    wait(3s);
  }
  void replace_the_leader(const std::string& id, std::optional<Duration> deadline) {
    kill(leader_id());
    start_bystander(id, id, /*has_shared_disk=*/false, deadline);
    ASSERT_EQ(leader_id(), id);
    wait(2s);
  }
  cluster::DeadlineRecord stored() {
    const auto items = world.etcd.list(cluster::keys::kDeadline).items;
    return cluster::parse_record<cluster::DeadlineRecord>(items.at(0).value.value()).value();
  }
};

TEST_F(ClusterTiming, BystandersAreTwoOrMoreControllersOnMachinesOfTheirOwn) {
  start_bystander("beside-a-host", "h1", /*has_shared_disk=*/false);
  start_bystander("beside-a-gateway", "g1", /*has_shared_disk=*/false);
  start_bystander("one", "m8", /*has_shared_disk=*/false);
  start_bystander("one-more", "m8", /*has_shared_disk=*/false);
  EXPECT_THAT(stored().bystanders, IsEmpty());
  start_bystander("two", "m9", /*has_shared_disk=*/false);
  EXPECT_THAT(stored().bystanders,
              ElementsAre(BystanderAddress{"one", "one:2"}, BystanderAddress{"two", "two:2"}));
  machine_of["h4"] = "m9";
  start_host("h4");
  wait(2s);
  EXPECT_THAT(stored().bystanders, IsEmpty());
}

TEST_F(ClusterTiming, OneThatHasTheHostsDiskIsABystanderBesideThem) {
  start_bystander("beside", "h1", /*has_shared_disk=*/true);
  EXPECT_THAT(stored().bystanders, ElementsAre(BystanderAddress{"beside", "beside:2"}));
}

TEST_F(ClusterTiming, TheDeadlineIsTheLeadersOption) {
  replace_the_leader("long", 30ms);
  EXPECT_EQ(stored().deadline, 30ms);
  EXPECT_EQ(deploy("shop").value().spec.timing.deadline, 30ms);
  replace_the_leader("usual", std::nullopt);
  EXPECT_EQ(stored().deadline, 12ms);
}

TEST_F(ClusterTiming, ADeadlineThatTheLastReleaseMeasuredStaysUntilAnotherIsGiven) {
  wait(2s);
  const cluster::DeadlineRecord measured{.deadline = 45ms, .samples = 8};
  world.etcd.commit({.writes = {{cluster::keys::kDeadline, cluster::print_record(measured)}}});
  replace_the_leader("rolled", std::nullopt);
  EXPECT_EQ(stored().deadline, 45ms);
  replace_the_leader("told", 12ms);
  EXPECT_EQ(stored().deadline, 12ms);
}

}  // namespace
}  // namespace tercet::controller
