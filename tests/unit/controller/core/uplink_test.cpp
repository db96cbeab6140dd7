#include <gtest/gtest-spi.h>

#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using UplinkTest = Stage;

// The controller here only answers heartbeats. It is reached under its predecessor's record.
TEST_F(UplinkTest, ANodeKeepsTheLinkThatReachedARestartedControllerBeforeItsRecordCame) {
  Node chief(world, "c1");
  std::vector<std::unique_ptr<Link>> links;
  size_t closed = 0;
  const auto listener = chief.process.network.listen("c1:7", [&](std::unique_ptr<Link> accepted) {
    Link& link = *links.emplace_back(std::move(accepted));
    const auto answer = [&link](const SharedBytes&) {
      link.send(encode(cluster::FromController(cluster::Echo{.registered = true})));
    };
    link.start({.on_message = answer, .on_close = [&] { ++closed; }});
  });
  start_gateway("g1");
  for (const uint64_t incarnation : {11, 12}) {
    const cluster::ControllerRecord record{{.id = "c1", .incarnation = incarnation}, "c1:7"};
    chief.process.store.commit(
        {.writes = {{cluster::keys::kControllers + "c1", cluster::print_record(record)}}},
        [](const auto&) {});
    wait(1s);
  }
  EXPECT_EQ(links.size(), 1u);
  EXPECT_EQ(closed, 0u);
}

class Twins : public Stage {
 protected:
  struct Twin : Node, cluster::Followed {
    Twin(sim::World& world, const std::string& machine) : Node(world, machine) {
      own.on_unfit = [this](const Error& error) { complaint = error.message; };
      cluster::HostRecord record{{.id = "h9", .machine = machine}, machine + ":1"};
      uplink.emplace(own,
                     cluster::Uplink::identify(own, Role::kHost, cluster::keys::kHosts, record),
                     *this, cluster::Uplink::Handler{});
    }
    ~Twin() override { process.loop.stop(); }

    Store::Revision revision() const override { return 0; }
    void refresh() override {}
    void foresee(std::vector<Store::Item>) override {}

    cluster::Context own = context();
    std::optional<cluster::Uplink> uplink;
    std::string complaint;
  };
};

TEST_F(Twins, AProcessMustEndOnceAnotherHasTakenItsId) {
  start_cluster(3);
  const Twin first(world, "old");
  ASSERT_TRUE(eventually([&] { return first.uplink->accepted(); }));
  kill(leader_id());
  wait(10s);
  EXPECT_EQ(first.complaint, "");

  const Twin second(world, "new");
  wait(10s);
  EXPECT_THAT(first.complaint, testing::HasSubstr("on new, has taken the id h9"));
  EXPECT_TRUE(second.uplink->accepted());
  EXPECT_EQ(second.complaint, "");
}

// The displaced process is started again, as its unit does.
TEST_F(Twins, OpenBugTwoThatAreRestartedDoNotDisplaceEachOtherInTurn) {
  start_cluster(3);
  std::optional<Twin> first(std::in_place, world, "old");
  ASSERT_TRUE(eventually([&] { return first->uplink->accepted(); }));
  const Twin second(world, "new");
  wait(10s);
  if (!first->complaint.empty()) first.emplace(world, "old");
  wait(10s);
  const bool is_displaced_too = !second.complaint.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_displaced_too), "is_displaced_too");
}

}  // namespace
}  // namespace tercet::controller
