#include "cluster/records/keys.h"
#include "controller/policy/timings.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using Tombstones = Stage;

TEST_F(Tombstones, WaitForAHostThatIsAwayUnlessItIsForgotten) {
  start_cluster(3, 1, 1);
  ASSERT_TRUE(deploy("shop"));
  kill("h1");
  kill("h2");
  ASSERT_TRUE(stop("shop"));
  wait(5s);
  EXPECT_EQ(count_keys(cluster::keys::kReplicaConfigs), 2);

  ASSERT_TRUE(ask([&](auto done) { leader().forget("h1", done); }));
  wait(timings::kTombstoneSweep);
  EXPECT_EQ(count_keys(cluster::keys::replica_configs({"h1"})), 0);
  EXPECT_EQ(count_keys(cluster::keys::replica_configs({"h2"})), 1);

  start_host("h2");
  EXPECT_TRUE(eventually([&] { return count_keys(cluster::keys::kReplicaConfigs) == 0; }));
}

TEST(Tombstone, OfAFormerSeatDoesNotEndALaterOneOnTheSameHost) {
  const auto after = [](uint64_t swaps) { return Lineage{0, {{"h1"}, {"h2"}, {"h3"}}, swaps}; };
  const Tombstone replaced{.version = 5, .lineage = after(1)};
  EXPECT_TRUE(replaced.ends({.version = 2, .lineage = after(0)}));
  EXPECT_FALSE(replaced.ends({.version = 6, .lineage = after(1)}));
  EXPECT_FALSE(replaced.ends({.version = 4, .lineage = after(2)}));
  EXPECT_FALSE(Tombstone{.version = 9}.ends({.version = 2, .lineage = after(0)}));
  EXPECT_TRUE(Tombstone{.stopped = true}.ends({.version = 6, .lineage = after(2)}));
}

}  // namespace
}  // namespace tercet::controller
