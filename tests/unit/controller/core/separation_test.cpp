// The leader keeps tenants apart, says where it cannot, and puts that right when it can.
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::ElementsAre;

class Separation : public Stage {
 protected:
  void deploy_for(const std::string& tenant, const std::string& name, std::vector<HostId> on = {}) {
    const Deployment deployment{{.name = name, .tenant = tenant}, "module", std::move(on)};
    ASSERT_TRUE(ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); }));
  }
  bool meets(const std::string& name) { return !status(name).yields.meets_own_on.empty(); }
};

TEST_F(Separation, AFailoverYieldsAtOnceAndIsPutRightWhenHostsComeBack) {
  start_cluster(9);
  deploy_for("ann", "shop");
  deploy_for("ann", "till");
  EXPECT_FALSE(meets("shop"));
  std::vector<std::string> away;
  for (const auto& [id, host] : hosts) {
    if (!sits_on("shop", id) && !sits_on("till", id)) away.push_back(id);
  }
  for (const std::string& id : away) kill(id);
  wait(2s);
  const std::string lost = record("shop").assignment.seats.front().host.value;
  kill(lost);
  ASSERT_TRUE(eventually([&] { return !sits_on("shop", lost); }, 200ms));
  EXPECT_TRUE(meets("shop"));

  for (const std::string& id : away) start_host(id);
  EXPECT_TRUE(eventually([&] { return !meets("shop"); }, 2s));
  wait(10s);
  EXPECT_EQ(learners_added, 2u);
}

TEST_F(Separation, GuestsStayWhereTheOperatorPutThemUnderAnyLeader) {
  start_cluster(15);
  deploy_for("ann", "shop", {{"h1"}, {"h2"}, {"h3"}});
  deploy_for("bob", "one", {{"h1"}, {"h4"}, {"h5"}});
  deploy_for("bob", "other", {{"h2"}, {"h4"}, {"h6"}});
  kill(leader_id());
  wait(10s);
  EXPECT_EQ(learners_added, 0u);
  EXPECT_THAT(status("shop").yields.covered_by, ElementsAre("bob"));
  EXPECT_THAT(status("one").yields.meets_own_on, ElementsAre(HostId{"h4"}));
}

}  // namespace
}  // namespace tercet::controller
