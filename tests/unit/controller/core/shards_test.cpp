// What the register keeps of a service whose shards do not all run.
#include "common/model/shard_choice.h"
#include "unit/controller/core/aged_stage.h"

namespace tercet::controller {
namespace {

class MissingShards : public AgedStage {
 protected:
  static constexpr uint32_t kLast = Shard::kMost - 1;

  MissingShards() { start_cluster(12); }

  static GuestSpec shard(uint32_t number, const std::string& token) {
    GuestSpec spec = spec_of(Shard::name_of("shop", number), "ann", token);
    spec.shard = {Shard{"shop", number, Shard::kMost, "salt"}};
    spec.key_headers.value = {.scope = {"Merchant"}};
    return spec;
  }
  void set_token(uint32_t number, const std::string& hash) {
    const std::string name = Shard::name_of("shop", number);
    ASSERT_TRUE(ask([&](auto done) { leader().set_caller_token(name, {.hash = hash}, done); }));
  }
  GuestSpec restore(GuestSpec spec) {
    spec.archive.value.restored_as = RestoredAs::kFork;
    return start({.spec = spec}).value().spec;
  }
};

TEST_F(MissingShards, ComeBackWithTheTokenThatReplacedTheirs) {
  ASSERT_EQ(refusal_of(shard(0, "stolen")), "");
  start_and_stop(shard(kLast, "stolen"));
  start_and_stop(shard(1, "its own"));
  set_token(0, "fresh");
  ASSERT_TRUE(stop("shop.0"));
  kill(leader_id());
  EXPECT_EQ(restore(shard(kLast, "stolen")).caller_token_hash, "fresh");
  EXPECT_EQ(restore(shard(1, "its own")).caller_token_hash, "its own");
}

TEST_F(MissingShards, AreNotOpenedToAllByAnothersChange) {
  ASSERT_EQ(refusal_of(shard(0, "stolen")), "");
  start_and_stop(shard(1, "stolen"));
  set_token(0, "");
  EXPECT_EQ(restore(shard(1, "stolen")).caller_token_hash, kClosedToCallers);
}

TEST_F(MissingShards, DoNotIncludeOneThatRanDuringTheChange) {
  for (const uint32_t number : {0, 1}) ASSERT_EQ(refusal_of(shard(number, "shared")), "");
  set_token(0, "of the first alone");
  ASSERT_TRUE(stop("shop.1"));
  EXPECT_EQ(restore(shard(1, "shared")).caller_token_hash, "shared");
}

TEST_F(MissingShards, LoseTheirTokenToANamesakeOnlyOnceThatIsOpened) {
  const GuestSpec unopened = shard(0, token_hash_until_opened(*shard(0, "").shard.value));
  start_and_stop(shard(0, "first"));
  start_and_stop(unopened);
  EXPECT_EQ(restore(shard(0, "first")).caller_token_hash, "first");
  ASSERT_TRUE(stop("shop.0"));

  ASSERT_EQ(refusal_of(unopened), "");
  set_token(0, "second");
  ASSERT_TRUE(stop("shop.0"));
  EXPECT_EQ(restore(shard(0, "first")).caller_token_hash, "second");
}

}  // namespace
}  // namespace tercet::controller
