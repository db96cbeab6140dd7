#include <gtest/gtest-spi.h>

#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "controller/policy/evidence.h"
#include "controller/policy/timings.h"
#include "controller/state/seal.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;
using Verdict = RebuildVerdict::Kind;

class Rebuild : public Stage {
 protected:
  // The guest that is deployed puts the module into etcd.
  void SetUp() override {
    start_cluster(7);
    ASSERT_TRUE(deploy("listed", {{"h1"}, {"h2"}, {"h3"}}));
  }

  void keep(GuestSpec spec, const std::vector<HostId>& seats) {
    if (spec.module.empty()) spec.module = to_hex(sha256("module"));
    const ReplicaConfig config{.spec = spec,
                               .epoch = {3},
                               .version = 5,
                               .lineage = {.first_seats = seats},
                               .seats = seats};
    for (const HostId& seat : seats) {
      hosts.at(seat.value).holdings.push_back({config, std::nullopt, {3}, 9, true});
    }
  }
  std::vector<RebuildVerdict> rebuild(const RebuildOrder& order = {}) {
    return ask<RebuildReport>([&](auto done) { leader().rebuild(order, done); }).value().guests;
  }

  const std::vector<HostId> kFree{{"h4"}, {"h5"}, {"h6"}};
};

class RebuildOfAnEmptyEtcd : public Rebuild {
 protected:
  void SetUp() override { start_cluster(7); }
};

TEST_F(RebuildOfAnEmptyEtcd, TakesBackTheFormatButStartsNoGuestInAnOldOne) {
  keep({.id = {7}, .name = "refused"}, kFree);
  hosts.at("h5").holdings.clear();
  hosts.at("h6").holdings.clear();
  ASSERT_EQ(rebuild().at(0).kind, Verdict::kRefused);
  wait(2s);
  EXPECT_EQ(leader().status().value().format, kOldestFormat);
  EXPECT_EQ(number_of(deploy("shop", {{"h1"}, {"h2"}, {"h3"}}).value().spec.format),
            known_formats().newest);
}

TEST_F(Rebuild, ADryRunChangesNoGuestAndARepeatFindsNothingToDo) {
  keep({.id = {uint64_t{1} << 40}, .name = "shop"}, kFree);
  EXPECT_EQ(rebuild({.dry_run = true}).at(0).kind, Verdict::kPending);
  EXPECT_EQ(count_keys(cluster::keys::kGuests), 1u);
  EXPECT_EQ(rebuild().at(0).kind, Verdict::kRebuilt);
  EXPECT_FALSE(record("shop").assignment.fresh);
  EXPECT_TRUE(rebuild().empty());
  EXPECT_GT(deploy("later")->spec.id, record("shop").spec.id);
}

TEST_F(Rebuild, NoNewGuestTakesTheHostsOfOneThatIsComingBack) {
  keep({.id = {7}, .name = "shop"}, kFree);
  rebuild({.dry_run = true});
  EXPECT_THAT(deploy("usurper", kFree).error().message, HasSubstr("being rebuilt"));
  EXPECT_EQ(rebuild().at(0).kind, Verdict::kRebuilt);
  EXPECT_TRUE(deploy("later"));
}

TEST_F(Rebuild, ADryRunHoldsUpNewGuestsForLongOnlyIfEtcdListsNone) {
  keep({.id = {7}, .name = "shop"}, kFree);
  rebuild({.dry_run = true});
  wait(timings::kRebuildGap);
  ASSERT_TRUE(deploy("second", {{"h1"}, {"h4"}, {"h7"}}));

  ASSERT_TRUE(stop("listed") && stop("second"));
  rebuild({.dry_run = true});
  wait(timings::kRebuildOpen / 2);
  EXPECT_FALSE(deploy("third"));
  wait(timings::kRebuildOpen / 2);
  EXPECT_TRUE(deploy("third"));
}

TEST_F(Rebuild, ANewLeaderHoldsUpNoGuestOnceItIsOver) {
  rebuild();
  const std::string former = leader_id();
  kill(former);
  ASSERT_TRUE(eventually([&] { return !leader_id().empty() && leader_id() != former; }));
  wait(timings::kRebuildGap / 2);
  EXPECT_TRUE(deploy("later"));
}

TEST_F(Rebuild, KeepsThePlacementRuleAndSaysHowToMakeRoom) {
  keep({.id = {7}, .name = "shop"}, {{"h1"}, {"h2"}, {"h4"}});
  EXPECT_THAT(rebuild({.forced = {{7}}}).at(0).reason, HasSubstr("`tercet drain h2`"));
  ASSERT_TRUE(ask([&](auto done) { leader().drain({"h4"}, true, done); }));
  ASSERT_TRUE(ask([&](auto done) { leader().drain({"h2"}, true, done); }));
  ASSERT_TRUE(eventually([&] { return !sits_on("listed", "h2"); }));
  EXPECT_EQ(rebuild().at(0).kind, Verdict::kRebuilt);
}

TEST_F(Rebuild, TakesNoNameFromAGuestThatEtcdLists) {
  keep({.id = {7}, .name = "listed"}, kFree);
  EXPECT_THAT(rebuild({.forced = {{7}}}).at(0).reason, HasSubstr("another guest has its name"));
}

TEST_F(Rebuild, OfTwoNamesakesTakesNeitherWithoutARegister) {
  keep({.id = {8}, .name = "shop", .born = WallTime(1h)}, kFree);
  keep({.id = {7}, .name = "shop", .born = WallTime(2h)}, {{"h1"}, {"h4"}, {"h7"}});
  for (const RebuildVerdict& verdict : rebuild())
    EXPECT_THAT(verdict.reason, HasSubstr("nothing shows which had it last"));
  EXPECT_FALSE(rebuild({.forced = {{7}}}).at(0).forced) << "no input is given up";
  EXPECT_EQ(record("shop").spec.id.value, 7u);
}

TEST(ARebuiltGuest, AccountsForNoSwapThatItsDisksLacked) {
  const std::vector<HostId> seats{{"h1"}, {"h2"}, {"h3"}};
  const cluster::GuestRecord record{.lineage = {0, seats, 5 + kLeap},
                                    .rebuilt_from = Lineage{0, seats, 5}};
  EXPECT_TRUE(accounts_for(record, {2, seats, 5}));
  EXPECT_TRUE(accounts_for(record, {1, seats, 5 + kLeap}));
  EXPECT_FALSE(accounts_for(record, {1, seats, 6}));
  EXPECT_FALSE(accounts_for(record, {1, seats, 4}));
  EXPECT_FALSE(accounts_for(record, {1, {{"h4"}, {"h5"}, {"h6"}}, 5}));
  EXPECT_FALSE(accounts_for(record, {0, seats, 6 + kLeap}));
  EXPECT_FALSE(accounts_for(record, {1, seats, 5 + 2 * kLeap}));
}

TEST_F(Rebuild, LeavesAGuestWhoseLastTwoUpgradesWereUndoneOpenToAChangeOfSettings) {
  GuestSpec spec{.id = {7}, .name = "shop", .module = to_hex(sha256("module"))};
  note_ended_upgrade(spec, 2);
  keep(spec, kFree);
  upgrade_outcomes[spec.id] = {.number = 2, .failure = "it trapped"};
  rebuild();
  wait(1s);
  leader().upgrade({"one", spec, {revision_of(spec)}}, [](const auto&) {});
  wait(1s);
  EXPECT_TRUE(record("shop").spec.upgrade);
}

TEST_F(Rebuild, AModuleThatNoHostHasHoldsUpNoOtherGuest) {
  keep({.id = {7}, .name = "one", .module = to_hex(sha256("gone"))}, kFree);
  keep({.id = {8}, .name = "other"}, {{"h1"}, {"h4"}, {"h7"}});
  const std::vector<RebuildVerdict> verdicts = rebuild();
  EXPECT_THAT(verdicts.at(0).reason, HasSubstr("Deploy that file"));
  EXPECT_EQ(verdicts.at(1).kind, Verdict::kRebuilt);

  ASSERT_TRUE(deploy("carrier", {{"h2"}, {"h5"}, {"h7"}}, "gone"));
  EXPECT_EQ(rebuild().at(0).kind, Verdict::kRebuilt);
}

TEST_F(Rebuild, StopsLettingUnknownDisksInAfterAWhileEvenUnderAnotherLeader) {
  rebuild();
  EXPECT_EQ(count_keys(cluster::keys::kRebuilding), 1u);
  kill(leader_id());
  EXPECT_TRUE(eventually([&] { return count_keys(cluster::keys::kRebuilding) == 0; },
                         timings::kRebuildOpen + 10s));
}

// Bob's guest is on h4 to h6. The intruder has h7, and a guest of its own there.
class Forgery : public Rebuild {
 protected:
  void SetUp() override {
    Rebuild::SetUp();
    keep({.id = {7}, .name = "shop", .tenant = "bob"}, kFree);
    keep({.id = {8}, .name = "evil", .tenant = "mal"}, {{"h7"}, {"h1"}, {"h4"}});
    for (auto& [id, host] : hosts) {
      for (ReplicaOnDisk& holding : host.holdings) seal({id}, holding.config);
    }
  }

  static void seal(const HostId& host, ReplicaConfig& config) {
    config.seal = seal_of("", host, config, sha256(encode(config.spec)));
  }
  ReplicaOnDisk& intruders() { return hosts.at("h7").holdings.at(0); }
  static void take_bobs_name(GuestSpec& spec) {
    spec.name = "shop";
    spec.tenant = "bob";
  }
  void expect_both_back() {
    for (const RebuildVerdict& verdict : rebuild()) {
      EXPECT_EQ(verdict.kind == Verdict::kRebuilt, verdict.guest.value <= 8) << verdict.reason;
    }
    EXPECT_EQ(leader().guest_status("shop").value_or(GuestStatus{}).spec.id.value, 7u);
    EXPECT_EQ(leader().guest_status("evil").value_or(GuestStatus{}).spec.tenant, "mal");
  }
  void expect_only_bobs_back(const char* reason) {
    const std::vector<RebuildVerdict> verdicts = rebuild();
    EXPECT_EQ(verdicts.at(0).kind, Verdict::kRebuilt);
    EXPECT_EQ(verdicts.at(1).kind, Verdict::kRefused);
    EXPECT_THAT(verdicts.at(1).reason, HasSubstr(reason));
    EXPECT_FALSE(leader().guest_status("evil"));
  }
};

TEST_F(Forgery, OfANameUnderALaterVersionCountsAsALostDisk) {
  take_bobs_name(intruders().config.spec);
  ++intruders().config.version;
  expect_both_back();
}

TEST_F(Forgery, OfANameInTheNewestConfigThatAnyDiskHasIsNotBelieved) {
  ++intruders().config.version;
  seal({"h7"}, intruders().config);
  take_bobs_name(intruders().config.spec);
  expect_both_back();
}

TEST_F(Forgery, OfAWholeGuestTakesNoNameAndNoIds) {
  GuestSpec spec{.id = {UINT64_MAX}, .timing = {.rule = TimingRule::kNone}};
  take_bobs_name(spec);
  keep(spec, {{"h7"}});
  expect_both_back();
  EXPECT_GT(deploy("later")->spec.id.value, 8u);
}

TEST_F(Forgery, OfANoticeNeitherSeatsAHostTwiceNorUsesUpTheEpochs) {
  const ReplicaConfig& config = intruders().config;
  intruders().notice = {{UINT64_MAX - kLeap - 1}, config.version, config.seats, {"h1"}, {"h7"}};
  expect_both_back();
  EXPECT_LT(record("evil").assignment.epoch.value, UINT64_MAX / 2);
}

TEST_F(Forgery, OfANewCallersTokenIsRuledOutByItsSeal) {
  ++intruders().config.version;
  intruders().config.spec.caller_token_hash = "new";
  seal({"h7"}, intruders().config);
  expect_both_back();
  EXPECT_EQ(record("evil").spec.caller_token_hash, "new");
}

TEST_F(Forgery, OfAFormerCallersTokenIsNotBelievedThoughATrueOneIs) {
  const std::vector<KnownToken> ours{{.hash = "ours", .was_in_force = true}};
  const std::vector<KnownToken> forged{{.hash = "forged", .was_in_force = true}};
  ReplicaConfig& honest = hosts.at("h1").holdings.at(0).config;
  ++honest.version;
  honest.seal = seal_of("", {"h1"}, honest, sha256(encode(honest.spec)), ours);
  ReplicaConfig& config = intruders().config;
  config.version += 2;
  seal({"h7"}, config);
  config.seal.resize(2 * ReplicaConfig::kDigitsInAHalfSeal, '0');
  config.seal += to_hex(encode(forged));
  expect_both_back();
  EXPECT_EQ(record("evil").assignment.known_tokens, ours);
}

TEST_F(Forgery, OfOtherSettingsIsRuledOutByTheirSeal) {
  ++intruders().config.version;
  intruders().config.spec.env = {"LATER=1"};
  seal({"h7"}, intruders().config);
  expect_both_back();
  EXPECT_EQ(record("evil").spec.env, std::vector<std::string>{"LATER=1"});
}

TEST_F(Forgery, OfSettingsByTheOneSeatThatHeardOfTheLastEpochIsNotBelieved) {
  ReplicaConfig& config = intruders().config;
  ++config.epoch.value;
  seal({"h7"}, config);
  config.spec.caller_token_hash = "forged";
  rebuild();
  EXPECT_EQ(leader().guest_status("evil").value_or(GuestStatus{}).spec.caller_token_hash, "");
  rebuild({.lost = {{"h7"}}});
  EXPECT_EQ(record("evil").spec.caller_token_hash, "");
}

TEST_F(Forgery, OfAnUpgradeByTheOneSeatThatHeardOfTheLastChangeIsNotBelieved) {
  ReplicaConfig& config = intruders().config;
  ++config.version;
  seal({"h7"}, config);
  config.spec.upgrade.emplace(revision_of(config.spec)).to.allowed_calls = {"https://mal:443"};
  rebuild();
  EXPECT_FALSE(leader().guest_status("evil").value_or(GuestStatus{}).spec.upgrade);
  rebuild({.lost = {{"h7"}}});
  expect_both_back();
  EXPECT_FALSE(record("evil").spec.upgrade);
}

TEST_F(Forgery, OfACallersTokenIsNotBelievedOfTheOneSeatThatHeardOfAnother) {
  ++intruders().config.version;
  seal({"h7"}, intruders().config);
  intruders().config.spec.caller_token_hash = "forged";
  rebuild();
  const std::string token = record("evil").spec.caller_token_hash;
  EXPECT_NE(token, "forged");
}

TEST_F(Forgery, OfSettingsByOneOfThreeSeatsThatHeardTheSameIsOutvoted) {
  intruders().config.spec.env = {"FORGED=1"};
  expect_both_back();
  EXPECT_TRUE(record("evil").spec.env.empty());
}

// The intruder shows the settings that a stale seat has, under the latest seal that it was given.
TEST_F(Forgery, OfOldSettingsDoesNotOutvoteTheSeatThatHasTheLatest) {
  ReplicaConfig& honest = hosts.at("h1").holdings.at(0).config;
  honest.spec.env = {"LATER=1"};
  intruders().config.version = ++honest.version;
  seal({"h1"}, honest);
  intruders().config.seal = seal_of("", {"h7"}, honest, sha256(encode(honest.spec)));
  rebuild({.lost = {{"h7"}}});
  expect_both_back();
  EXPECT_EQ(record("evil").spec.env, std::vector<std::string>{"LATER=1"});
}

// It missed its tombstone, and then started under an old copy of etcd.
TEST_F(Rebuild, AFormerSeatWithTheHighestEpochIsLeftOutUnlessItHasLoggedUnderIt) {
  keep({.id = {7}, .name = "shop"}, kFree);
  ReplicaOnDisk& former = hosts.at("h7").holdings.emplace_back(hosts.at("h4").holdings.at(0));
  former.config.seats[0] = {"h7"};
  former.config.epoch = former.last_epoch = {9};
  for (const HostId& seat : kFree) ++hosts.at(seat.value).holdings.at(0).config.lineage.swaps;
  EXPECT_THAT(rebuild().at(0).reason, HasSubstr("different copies of etcd"));
  former.last_epoch = {2};
  EXPECT_EQ(rebuild().at(0).seats, kFree);
}

}  // namespace
}  // namespace tercet::controller
