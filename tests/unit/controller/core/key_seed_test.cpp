// A guest that was restored in the second format. Only its replicas have the secret of its keys.

#include "common/base/hash.h"
#include "common/model/format3_checked_key.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class AnOldRestoredGuest : public Stage {
 protected:
  AnOldRestoredGuest() {
    start_cluster(5);
    Deployment deployment{{.name = "shop"}, "module"};
    deployment.origin = std::make_shared<const Bytes>("a backup");
    shop = ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); }).value().spec;
    format_of_logs = Format::kThird;
  }

  void give(const std::string& token, TokenChange::Kind kind = TokenChange::Kind::kReplace) {
    const TokenChange change{.kind = kind, .hash = to_hex(sha256(token)), .text = token};
    ASSERT_TRUE(ask([&](auto done) { leader().set_caller_token("shop", change, done, {}); }));
  }
  bool has_print_of(const std::string& token) {
    const std::string print =
        to_hex(CheckedKey::print_of(shop, "Authorization: Bearer " + token + "\r\n", seed));
    return std::ranges::any_of(record("shop").assignment.known_tokens, [&](const auto& known) {
      return known.hash == to_hex(sha256(token)) && known.was_in_force && known.print == print;
    });
  }

  const Bytes seed = sha256("a secret");
  GuestSpec shop;
};

TEST_F(AnOldRestoredGuest, HasItsTokensPrintedByALaterLeaderThatHearsNoSecret) {
  key_seeds[shop.id] = seed;
  ASSERT_TRUE(eventually([&] { return !record("shop").key_seed.empty(); }));
  key_seeds.clear();
  kill(leader_id());
  give("first");
  EXPECT_TRUE(has_print_of("first"));
}

TEST_F(AnOldRestoredGuest, HasTheTokensPrintedThatCameBeforeItsSecret) {
  give("first");
  for (int later = 0; later < 15; ++later) give(std::to_string(later));
  key_seeds[shop.id] = seed;
  EXPECT_TRUE(eventually([&] { return has_print_of("first") && has_print_of("14"); }));
}

TEST_F(AnOldRestoredGuest, HasItsSecretReadByGateways) {
  key_seeds[shop.id] = seed;
  const auto& agent = gateways.at("g1").agent;
  EXPECT_TRUE(eventually([&] { return agent->find("shop").key_seed == to_hex(seed); }));
}

TEST_F(AnOldRestoredGuest, HasADamagedSecretIgnoredByGateways) {
  key_seeds[shop.id] = "short";
  ASSERT_TRUE(eventually([&] { return !record("shop").key_seed.empty(); }));
  const auto& agent = gateways.at("g1").agent;
  EXPECT_FALSE(eventually([&] { return !agent->find("shop").key_seed.empty(); }));
}

TEST_F(AnOldRestoredGuest, IsToldByItsTenantOfThoseThatWentWithItsLeader) {
  give("first");
  kill(leader_id());
  give("second");
  key_seeds[shop.id] = seed;
  ASSERT_TRUE(eventually([&] { return has_print_of("second"); }));
  give("first", TokenChange::Kind::kFormer);
  EXPECT_TRUE(has_print_of("first"));
  EXPECT_EQ(record("shop").spec.caller_token_hash, to_hex(sha256("second")));
}

}  // namespace
}  // namespace tercet::controller
