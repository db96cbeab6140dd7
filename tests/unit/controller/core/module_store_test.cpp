#include "controller/state/fair_share.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class ModulesOfTenants : public Stage {};

TEST_F(ModulesOfTenants, ThatWaitToStartBlockOnlyTheirOwnTenant) {
  start_cluster(7);
  size_t refused = 0;
  const auto count = [&](const auto& outcome) { refused += !outcome; };
  for (int n = 0; n < 1100; ++n) {
    leader().deploy({{.name = fmt::format("eve-{}", n), .tenant = "eve"}, "module"}, count);
  }
  EXPECT_GT(refused, 0);
  refused = 0;
  leader().deploy({{.name = "ann-shop", .tenant = "ann"}, "module"}, count);
  EXPECT_EQ(refused, 0);
}

TEST(FairShares, LeaveRoomWhateverTheGreedyTake) {
  constexpr uint64_t kCapacity = 1536, kModule = 64;
  uint64_t all = 0;
  for (int greedy = 0; greedy < 100; ++greedy) {
    for (uint64_t own = 0; is_fair_share(own + kModule, all + kModule, kCapacity); own += kModule) {
      all += kModule;
    }
    if (greedy == 0) {
      EXPECT_EQ(all, kCapacity / 2);
    }
  }
  EXPECT_LT(all, kCapacity);
  EXPECT_TRUE(is_fair_share(10, all + 10, kCapacity));
}

}  // namespace
}  // namespace tercet::controller
