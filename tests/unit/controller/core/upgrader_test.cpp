#include "cluster/records/keys.h"
#include "common/base/hash.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;
using Answer = std::shared_ptr<std::optional<Outcome<GuestStatus>>>;

class Upgrading : public Stage {
 protected:
  Upgrading() {
    mips_of_hosts = 1000;
    start_cluster(5);
    shop = deploy("shop", {{"h1"}, {"h2"}, {"h3"}}).value().spec;
  }

  Answer order(const std::string& id, Bytes wasm, uint32_t mips = kMipsPerCore) {
    UpgradeOrder order{id, status("shop").spec, {revision_of(shop)}, std::move(wasm)};
    order.upgrade.to.mips = mips;
    Answer answer = std::make_shared<Answer::element_type>();
    leader().upgrade(order,
                     [answer](Outcome<GuestStatus> outcome) { *answer = std::move(outcome); });
    EXPECT_TRUE(eventually([&] { return answer->has_value() || record("shop").spec.upgrade; }));
    return answer;
  }
  void end(const std::string& failure) {
    const Upgrade order = record("shop").spec.upgrade.value();
    upgrade_outcomes[shop.id] = {order.to.number, failure, order.nonce};
  }
  Outcome<GuestStatus> await(const Answer& answer) {
    EXPECT_TRUE(eventually([&] { return answer->has_value(); }));
    return answer->value();
  }
  bool stores(ByteView wasm) {
    return hosts.at("h1").modules.contains(to_hex(sha256(wasm))) &&
           !may_drop("h1", to_hex(sha256(wasm)));
  }

  GuestSpec shop;
};

TEST_F(Upgrading, KeepsTheOldModuleUntilNoReplicaCanNeedIt) {
  const Answer answer = order("one", "new module");
  EXPECT_TRUE(eventually([&] { return hosts.at("h2").configs.at(0).spec.upgrade.has_value(); }));
  end("");
  EXPECT_EQ(await(answer).value().spec.module, to_hex(sha256("new module")));
  wait(60s);
  EXPECT_TRUE(stores("module"));

  settled_upgrade = 1;
  wait(5s);
  EXPECT_FALSE(stores("module"));
  EXPECT_TRUE(stores("new module"));
}

TEST_F(Upgrading, ThatTakesOverAmidAStopHasThatStopRefused) {
  const Answer answer = order("one", "new module");
  HoldChange hold = HoldChange::begin(Hold::kStopping);
  hold.to = "mover";
  ASSERT_TRUE(ask([&](auto done) { leader().change_hold("shop", hold, done); }));
  end("");
  ASSERT_TRUE(await(answer));
  EXPECT_FALSE(ask([&](auto done) { leader().stop("shop", {}, done, {}, {.holder = "mover"}); }));
  EXPECT_EQ(record("shop").spec.archive.value.hold, Hold::kNone);
}

// As for a moment after a rebuild, when the cluster has yet to take its format again.
TEST_F(Upgrading, NeverLowersTheFormatOfAGuestsSettings) {
  ASSERT_EQ(shop.format, Format{known_formats().newest});
  formats_of_hosts.newest = number_of(kOldestFormat);
  for (const char* id : {"c1", "c2", "h5"}) kill(id);
  sim::Process operators(world, "operator");
  operators.store.commit(
      {{}, {{cluster::keys::kFormat, cluster::print_record(cluster::FormatRecord{})}}},
      [](const auto&) {});
  wait(1s);
  start_host("h5");
  start_controller("c1");
  wait(5s);
  ASSERT_EQ(leader().status().value().format, kOldestFormat);
  order("one", "new module");
  EXPECT_EQ(record("shop").spec.upgrade.value().to.format, shop.format);
}

TEST_F(Upgrading, IsFinishedByTheNextLeaderAndCarriedOutOnce) {
  order("one", "new module");
  kill(leader_id());
  end("");
  ASSERT_TRUE(eventually([&] { return record("shop").spec.revision == 1; }));
  EXPECT_EQ(await(order("one", "new module")).value().spec.revision, 1);
  EXPECT_FALSE(record("shop").spec.upgrade);
}

TEST_F(Upgrading, IsNotCarriedOutAgainThoughOthersHaveComeSince) {
  for (const auto& [id, failure] : {std::pair("one", ""), {"two", ""}, {"three", "it trapped"}}) {
    const Answer answer = order(id, id);
    end(failure);
    await(answer);
  }
  EXPECT_EQ(await(order("one", "one")).value().spec.module, to_hex(sha256("two")));
  EXPECT_FALSE(record("shop").spec.upgrade);
}

TEST_F(Upgrading, CountsTheLargerOfTheOldAndTheNewLimits) {
  EXPECT_EQ(await(order("too much", "", 1001)).error().kind, Refusal::Kind::kNoRoom);
  const auto deploy_beside = [&] {
    return ask<GuestStatus>([&](auto done) {
      leader().deploy({{.name = "other", .mips = 500}, "module", {{"h1"}, {"h4"}, {"h5"}}}, done);
    });
  };
  const Answer answer = order("less", "", 500);
  EXPECT_FALSE(deploy_beside());
  end("");
  EXPECT_TRUE(await(answer));
  EXPECT_TRUE(deploy_beside());
}

TEST_F(Upgrading, ThatFailsChangesNoSettingAndTakesOneAtATime) {
  const Answer answer = order("one", "new module", 100);
  EXPECT_EQ(await(order("two", "")).error().kind, Refusal::Kind::kNotYet);
  end("it trapped");
  EXPECT_THAT(await(answer).error().message, HasSubstr("it trapped"));
  EXPECT_EQ(revision_of(record("shop").spec), revision_of(shop));
}

TEST_F(Upgrading, IsNotConfusedWithAnEarlierOneOfTheSameNumber) {
  const Answer answer = order("one", "new module");
  upgrade_outcomes[shop.id] = {.number = 1, .nonce = 7};
  EXPECT_THAT(await(answer).error().message, HasSubstr("try again"));
  EXPECT_EQ(record("shop").spec.module, shop.module);
  order("again", "new module");
  EXPECT_EQ(record("shop").spec.upgrade.value().to.number, 2);
}

TEST_F(Upgrading, WithNoModuleIsRefusedIfOneThatEtcdDoesNotKnowCameBeforeOneThatWasUndone) {
  upgrade_outcomes[shop.id] = {.number = 2, .failure = "it trapped", .nonce = 7};
  wait(100ms);
  const Outcome<GuestStatus> answer = ask<GuestStatus>([&](auto done) {
    leader().upgrade({"one", shop, {revision_of(shop)}}, done);
  });
  EXPECT_THAT(answer.error().message, HasSubstr("name its module"));
}

TEST_F(Upgrading, ThatDoesNotEndKeepsNoCallersTokenFromBeingRevokedForGood) {
  const auto replace_token = [&](const std::string& hash) {
    return ask([&](auto done) {
      leader().set_caller_token("shop", {TokenChange::Kind::kReplace, hash}, done, {});
    });
  };
  ASSERT_TRUE(replace_token("leaked"));
  shop = status("shop").spec;
  const Answer answer = order("one", "new module");
  ASSERT_TRUE(replace_token("new"));
  EXPECT_EQ(record("shop").spec.caller_token_hash, "new");
  end("");
  EXPECT_EQ(await(answer).value().spec.caller_token_hash, "new");
}

TEST_F(Upgrading, WithNoModuleIsRefusedWhileTheGuestRunsALaterRevisionThanEtcdKnows) {
  upgrade_outcomes[shop.id] = {.number = 1, .nonce = 7};
  wait(100ms);
  const Outcome<GuestStatus> answer = ask<GuestStatus>([&](auto done) {
    leader().upgrade({"one", shop, {revision_of(shop)}}, done);
  });
  EXPECT_THAT(answer.error().message, HasSubstr("name its module"));
}

}  // namespace
}  // namespace tercet::controller
