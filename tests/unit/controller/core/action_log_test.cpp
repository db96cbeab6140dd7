#include "cluster/records/keys.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using namespace cluster;
using testing::ElementsAre;

class ActionLogTest : public Stage {
 protected:
  // In the order of their numbers.
  std::vector<ActionRecord> entries(const std::string& book) {
    std::vector<ActionRecord> records;
    for (const Store::Item& item : world.etcd.list("/tercet/actions/" + book + "/").items) {
      records.push_back(parse_record<ActionRecord>(*item.value).value());
    }
    std::ranges::sort(records, {}, &ActionRecord::number);
    return records;
  }
  Store::Revision revision_of(const std::string& key) {
    return world.etcd.list(key).items.at(0).modified;
  }
  Outcome<> note(const std::string& tenant) {
    return ask([&](auto done) { leader().note({"backup", "shop", tenant}, done, {tenant}); });
  }
};

// Enough at once that the changes take many transactions.
TEST_F(ActionLogTest, AnEntryIsInTheTransactionOfItsChange) {
  start_cluster(3);
  constexpr uint64_t kChanges = 200;
  for (uint64_t number = 0; number < kChanges; ++number) {
    leader().revoke(fmt::format("n{:03}", number), [](const auto&) {});
    if (number % 7 == 0) leader().set_quota("ann", {.max_guests = 1}, [](const auto&) {});
  }
  ASSERT_TRUE(eventually([&] { return entries(books::kOfCluster).size() == kChanges; }));
  for (const ActionRecord& entry : entries(books::kOfCluster)) {
    EXPECT_EQ(revision_of(keys::action(books::kOfCluster, entry.number)),
              revision_of(keys::kRevoked + entry.action.subject));
  }
}

TEST_F(ActionLogTest, ManyEntriesWithNoChangeTakeSeveralTransactions) {
  start_cluster(3);
  ASSERT_TRUE(deploy("shop"));
  const GatewayId gateway = record("shop").assignment.gateway;
  for (int count = 0; count < 800; ++count) leader().move("shop", gateway, [](const auto&) {});
  ASSERT_TRUE(note("bob"));
  std::map<Store::Revision, size_t> writes;
  size_t moves = 0;
  for (const Store::Item& item : world.etcd.list("/tercet/actions/").items) {
    EXPECT_LT(++writes[item.modified], 512);
    moves += parse_record<ActionRecord>(*item.value).value().action.verb == "move";
  }
  EXPECT_EQ(moves, 800);
}

TEST_F(ActionLogTest, ANewLeaderWritesOnWhereTheLastOneStopped) {
  start_cluster(3);
  ASSERT_TRUE(deploy("shop"));
  kill(leader_id());
  ASSERT_TRUE(stop("shop"));
  EXPECT_FALSE(stop("shop"));
  std::vector<std::string> verbs;
  for (const ActionRecord& entry : entries(books::kOfCluster)) verbs.push_back(entry.action.verb);
  EXPECT_THAT(verbs, ElementsAre("deploy", "stop"));
}

TEST_F(ActionLogTest, ATenantPushesOutOnlyItsOwnOldestEntries) {
  start_cluster(3);
  ASSERT_TRUE(note("bob"));
  ASSERT_TRUE(ask([&](auto done) { leader().set_quota("ann", {.max_guests = 1}, done); }));
  for (uint64_t count = 0; count < books::kEntries + 4; ++count) {
    leader().note({"backup", "shop", "ann"}, [](const auto&) {}, {"ann"});
  }
  ASSERT_TRUE(note("ann"));
  const std::vector<ActionRecord> kept = entries(books::by_tenant("ann"));
  EXPECT_EQ(kept.size(), books::kEntries);
  EXPECT_EQ(kept.front().number, 5);
  EXPECT_EQ(entries(books::by_tenant("bob")).size(), 1);
  EXPECT_EQ(entries(books::for_tenant("ann")).size(), 1);
}

TEST(TokenChange, KeepsAtMostTheNewestTwo) {
  using enum TokenChange::Kind;
  EXPECT_THAT(TokenChange(kOverlap, "c").applied_to({"b", "a"}), ElementsAre("c", "b"));
  EXPECT_THAT(TokenChange(kOverlap, "b").applied_to({"b", "a"}), ElementsAre("b", "a"));
  EXPECT_THAT(TokenChange(kOverlap, "a").applied_to({"", ""}), ElementsAre("a"));
  EXPECT_THAT(TokenChange(kEndOverlap).applied_to({"b", "a"}), ElementsAre("b"));
  EXPECT_THAT(TokenChange(kReplace, "c").applied_to({"b", "a"}), ElementsAre("c"));
  EXPECT_THAT(TokenChange(kReplace).applied_to({"b", "a"}), ElementsAre());
}

TEST(TokenChange, OfAnUpgradeEndsNoOverlapOfItsOwnToken) {
  const auto of_upgrade = [](const char* hash) {
    return TokenChange{.hash = hash, .keeps_overlap = true};
  };
  EXPECT_THAT(of_upgrade("b").applied_to({"b", "a"}), ElementsAre("b", "a"));
  EXPECT_THAT(of_upgrade("a").applied_to({"b", "a"}), ElementsAre("b", "a"));
  EXPECT_THAT(of_upgrade("c").applied_to({"b", "a"}), ElementsAre("c"));
}

}  // namespace
}  // namespace tercet::controller
