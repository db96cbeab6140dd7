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

}  // namespace
}  // namespace tercet::controller
