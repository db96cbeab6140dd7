#include "cluster/membership/controller_link.h"

#include "common/base/codec.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using LinkToAController = Stage;

TEST_F(LinkToAController, IsNeitherLateNorPromptJustAfterOneSlowAnswer) {
  Node controller(world, "c1"), host(world, "h1");
  std::unique_ptr<Link> accepted;
  const auto listener = controller.process.network
                            .listen("c1:1",
                                    [&](std::unique_ptr<Link> link) {
                                      accepted = std::move(link);
                                      accepted->start({[](const SharedBytes&) {}, [] {}});
                                    })
                            .value();
  const cluster::Hello hello{.role = Role::kHost, .id = "h1"};
  cluster::ControllerLink link(host.process.network, "c1:1", hello, {[](const auto&...) {}, [] {}});
  const auto beat = [&](int answers) {
    link.beat({});
    wait(250ms);
    while (answers-- > 0) accepted->send(encode(cluster::FromController(cluster::Echo{})));
    wait(250ms);
  };
  beat(1);
  EXPECT_TRUE(link.is_prompt());
  beat(0);
  beat(2);
  EXPECT_FALSE(link.is_late());
  EXPECT_FALSE(link.is_prompt());
  beat(1);
  EXPECT_TRUE(link.is_prompt());
  beat(0);
  beat(1);
  EXPECT_TRUE(link.is_late()) << "It stays one answer behind.";
}

}  // namespace
}  // namespace tercet::controller
