#include "controller/state/spec_size.h"

#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "controller/state/commit_chain.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

std::string long_origin(size_t number) {
  return fmt::format("https://bank{}.example:{}443", number, std::string(24'000, '0'));
}

class LargeSpecs : public Stage {
 protected:
  LargeSpecs() {
    start_cluster(8, 1, 1);
    shop = deploy("shop").value().spec.id;
  }

  // Returns once it is in etcd.
  void order(const std::string& origin) {
    const GuestSpec from = status("shop").spec;
    UpgradeOrder asked{origin.substr(0, 20), from, {revision_of(from)}};
    asked.upgrade.to.allowed_calls = {origin};
    leader().upgrade(asked, [](const auto&) {});
    ASSERT_TRUE(eventually([&] { return record("shop").spec.upgrade.has_value(); }));
  }
  bool take_over() {
    const Upgrade ordered = record("shop").spec.upgrade.value();
    upgrade_outcomes[shop] = {ordered.to.number, "", ordered.nonce};
    return eventually([&] { return record("shop").spec.revision == ordered.to.number; });
  }
  // As an earlier release may have left it.
  void store(const std::function<void(GuestSpec&)>& change) {
    cluster::GuestRecord guest = record("shop");
    kill("c1");
    change(guest.spec);
    const Bytes spec = cluster::stored_spec(guest.spec);
    guest.spec_checksum = checksum(spec);
    std::vector<Store::Write> writes = writes_of_spec("shop", spec);
    std::ranges::move(writes_of(guest), std::back_inserter(writes));
    world.etcd.commit({.writes = writes});
    start_controller("c1");
  }

  GuestId shop;
};

TEST_F(LargeSpecs, FormerOriginsDoNotGatherUntilEtcdRefusesThem) {
  for (size_t number = 0; number < 20; ++number) {
    ASSERT_NO_FATAL_FAILURE(order(long_origin(number))) << number;
    ASSERT_TRUE(take_over()) << number;
  }
  EXPECT_EQ(record("shop").spec.former_calls.value.at(0).origin, long_origin(18));
  EXPECT_TRUE(deploy("neighbour"));
}

TEST_F(LargeSpecs, AnUpgradeThatNoLeaderCouldEndIsEnded) {
  order("https://bank.example");
  store([](GuestSpec& spec) {
    for (size_t number = 0; number < 16; ++number)
      spec.former_calls.value.push_back({long_origin(number), VirtualTime(1s)});
  });
  EXPECT_TRUE(take_over());
  EXPECT_TRUE(deploy("neighbour"));
}

TEST_F(LargeSpecs, AStoredTokensHashThatIsTooLongIsReplaced) {
  store([](GuestSpec& spec) {
    spec.caller_token_hash = std::string(125'000, 'a');
    spec.first_revision = revision_of(spec);
  });
  wait(5s);
  const std::string hash = to_hex(sha256("token"));
  ASSERT_TRUE(ask([&](auto done) {
    leader().set_caller_token("shop", {TokenChange::Kind::kOverlap, hash}, done, {});
  }));
  EXPECT_THAT(caller_token_hashes(record("shop").spec),
              testing::ElementsAre(hash, kClosedToCallers));
  EXPECT_TRUE(deploy("neighbour"));
}

TEST_F(LargeSpecs, OneThatEtcdCouldNotTakeFailsOnlyItsOwnCommand) {
  GuestSpec spec{.name = "large"};
  spec.calls.value.feed = {std::string(400'000, 'a')};
  const Outcome<GuestStatus> deployed =
      ask<GuestStatus>([&](auto done) { leader().deploy({.spec = spec, .wasm = "module"}, done); });
  EXPECT_THAT(deployed.error().message, HasSubstr("KiB in etcd"));
  EXPECT_TRUE(deploy("neighbour"));
}

TEST(SpecSize, TheLargestThatIsAllowedLosesNoOriginOfItsLastUpgradeAndFits) {
  GuestSpec spec{.format = Format::kSixth};
  for (int number = 0; number < 900; ++number)
    spec.allowed_calls.push_back(fmt::format("https://shop{}.example.com", number).substr(0, 26));
  ASSERT_TRUE(check_size_of_settings(spec));
  const Revision full = revision_of(spec);
  spec = revised(upgraded(spec, {.format = spec.format}, VirtualTime(24h * 365)), full);
  spec.first_revision = full;
  spec.upgrade = {full};
  spec.retired.assign(64, {std::string(64, 'a'), UINT64_MAX});
  spec.archive.value.sent_in_review.assign(4096, UINT64_MAX);
  trim_to_size(spec);
  EXPECT_EQ(spec.former_calls.value.size(), 900u);
  EXPECT_TRUE(check_size_of_spec(spec));
}

TEST(CommitChain, GivesUpATransactionThatEtcdCanNeverTake) {
  sim::World world{1};
  sim::Process process{world, "c1"};
  const cluster::Context context{
      .loop = process.loop, .network = process.network, .store = process.store};
  bool is_deposed = false;
  CommitChain chain(context, {}, 0, {[](const auto&, auto) {}, [&] { is_deposed = true; }});
  chain.append({{"key", Bytes(2 << 20, 'a')}});
  EXPECT_TRUE(world.scheduler.run_until([&] { return is_deposed; }, 10s));
  process.loop.stop();
}

}  // namespace
}  // namespace tercet::controller
