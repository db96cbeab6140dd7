#include "cluster/records/keys.h"
#include "controller/policy/timings.h"
#include "controller/state/fair_share.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

// In etcd, up to format 3.
class ModulesOfTenants : public Stage {
 protected:
  // An earlier leader had begun to write a module of eve's, which takes all but 40 MiB of her
  // share.
  ModulesOfTenants() {
    const cluster::ModuleRecord record{.size = 728 << 20, .tenant = "eve"};
    world.etcd.commit({{}, {{cluster::keys::kModules + "earlier", cluster::print_record(record)}}});
    formats_of_hosts.newest = number_of(Format::kThird);
    start_cluster(7);
  }

  Outcome<GuestStatus> deploy_for(const std::string& tenant, Bytes wasm) {
    return ask<GuestStatus>([&](auto done) {
      leader().deploy({{.name = tenant + "-shop", .tenant = tenant}, std::move(wasm)}, done);
    });
  }
  // It cannot be compressed.
  Bytes large_module(char mark) const { return noise_ + mark; }

 private:
  const Bytes noise_ = world.random.bytes((16 << 20) - 1);
};

TEST_F(ModulesOfTenants, ThatComeAndGoBlockOnlyTheirOwnTenant) {
  for (const char mark : {'a', 'b'}) {
    ASSERT_TRUE(deploy_for("eve", large_module(mark)) && stop("eve-shop"));
  }
  EXPECT_THAT(deploy_for("eve", large_module('c')).error().message, HasSubstr("try again"));
  EXPECT_TRUE(deploy_for("ann", large_module('z')));
}

TEST_F(ModulesOfTenants, ThatAreDeletedCountUntilEtcdHasForgottenThem) {
  for (const char mark : {'a', 'b'}) {
    ASSERT_TRUE(deploy_for("eve", large_module(mark)) && stop("eve-shop"));
  }
  ASSERT_TRUE(eventually([&] { return count_keys(cluster::keys::kModules) == 0; }, 60s));
  EXPECT_THAT(deploy_for("eve", large_module('c')).error().message, HasSubstr("try again"));
  wait(timings::kCompactedAfter + timings::kModuleSweep);
  EXPECT_TRUE(deploy_for("eve", large_module('c')));
}

TEST_F(ModulesOfTenants, ThatWaitToStartBlockOnlyTheirOwnTenant) {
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
