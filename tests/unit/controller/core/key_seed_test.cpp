// A guest that was restored in the second format. The last release has put the secret of its keys
// into its record.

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
  }

  void give(const std::string& token, TokenChange::Kind kind = TokenChange::Kind::kReplace) {
    const TokenChange change{.kind = kind, .hash = to_hex(sha256(token)), .text = token};
    ASSERT_TRUE(ask([&](auto done) { leader().set_caller_token("shop", change, done, {}); }));
  }
  void record_secret(ByteView secret) {
    wait(2s);
    for (const char* id : {"c1", "c2"}) kill(id);
    cluster::GuestRecord old = record("shop");
    old.key_seed = to_hex(secret);
    sim::Process last_release(world, "last release");
    last_release.store.commit({{}, {{cluster::keys::kGuests + "shop", cluster::print_record(old)}}},
                              [](const auto&) {});
    wait(1s);
    start_controller("c1");
    wait(5s);
  }
  bool has_print_of(const std::string& token) {
    shop.inherited_key_seed = {to_hex(seed)};
    const std::string print =
        to_hex(CheckedKey::print_of(shop, "Authorization: Bearer " + token + "\r\n"));
    return std::ranges::any_of(record("shop").assignment.known_tokens, [&](const auto& known) {
      return known.hash == to_hex(sha256(token)) && known.was_in_force && known.print == print;
    });
  }

  const Bytes seed = sha256("a secret");
  GuestSpec shop;
};

TEST_F(AnOldRestoredGuest, HasItsPresentAndFormerTokensPrinted) {
  record_secret(seed);
  give("second");
  give("first", TokenChange::Kind::kFormer);
  EXPECT_TRUE(has_print_of("first"));
  EXPECT_TRUE(has_print_of("second"));
  EXPECT_EQ(record("shop").spec.caller_token_hash, to_hex(sha256("second")));
}

TEST_F(AnOldRestoredGuest, HasItsSecretReadByGateways) {
  record_secret(seed);
  const auto& agent = gateways.at("g1").agent;
  EXPECT_TRUE(eventually([&] { return agent->find("shop").key_seed == to_hex(seed); }));
}

TEST_F(AnOldRestoredGuest, HasADamagedSecretIgnoredByGateways) {
  record_secret("short");
  ASSERT_TRUE(eventually([&] { return !record("shop").key_seed.empty(); }));
  const auto& agent = gateways.at("g1").agent;
  EXPECT_FALSE(eventually([&] { return !agent->find("shop").key_seed.empty(); }));
}

}  // namespace
}  // namespace tercet::controller
