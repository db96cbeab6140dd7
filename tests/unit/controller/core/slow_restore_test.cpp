#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using ASlowRestore = Stage;

TEST_F(ASlowRestore, HasTimeToServeOnceItsHostsHaveStoredIt) {
  start_cluster(3, 1);
  gateways.at("g1").unreachable = {"h1"};
  Deployment deployment{{.name = "shop"}, "module"};
  deployment.origin = std::make_shared<const Bytes>("a backup");
  std::optional<Outcome<GuestStatus>> outcome;
  leader().deploy(deployment, [&](Outcome<GuestStatus> answer) { outcome = std::move(answer); });
  wait(1min);
  guests_have_snapshots = true;
  wait(2s);
  gateways.at("g1").unreachable.clear();
  ASSERT_TRUE(eventually([&] { return outcome.has_value(); }));
  EXPECT_TRUE(outcome.value());
}

TEST_F(ASlowRestore, HasTimeForItsArchiversToCopyALargeState) {
  start_cluster(3, 1);
  gateways.at("g1").unreachable = {"h1"};
  guests_have_snapshots = true;
  Deployment deployment{{.name = "shop"}, "module"};
  deployment.origin = std::make_shared<const Bytes>("a backup");
  std::optional<Outcome<GuestStatus>> outcome;
  leader().deploy(deployment, [&](Outcome<GuestStatus> answer) { outcome = std::move(answer); });
  wait(2s);
  snapshot_mib[record("shop").spec.id] = 1400;
  wait(2min);
  EXPECT_FALSE(outcome);
  wait(1min);
  ASSERT_TRUE(outcome);
  EXPECT_FALSE(outcome.value());
}

}  // namespace
}  // namespace tercet::controller
