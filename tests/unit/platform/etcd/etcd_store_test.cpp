#include "platform/etcd/etcd_store.h"

#include "etcd_cluster.h"
#include "platform/http/client.h"

namespace tercet::etcd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Notes each batch of changes as "key=value@revision", or "key-@revision" for a deletion.
struct Watcher {
  Watcher(Store& store, const std::string& prefix, Store::Revision after)
      : watch(store.watch(prefix, after,
                          {[this](const std::vector<Store::Item>& items) {
                             for (const auto& [key, value, modified] : items) {
                               seen.push_back(fmt::format("{}{}@{}", key,
                                                          value ? "=" + *value : "-", modified));
                             }
                           },
                           [this] { ++breaks; }})) {}

  std::vector<std::string> seen;
  int breaks = 0;
  std::unique_ptr<Store::Watch> watch;
};

class EtcdStoreTest : public test::LoopTest {
 protected:
  void start(size_t members, bool secure = false) {
    cluster.emplace(loop, members, secure);
    for (const std::string& endpoint : cluster->endpoints) {
      store = open({endpoint});
      ASSERT_TRUE(eventually([&] {
        run_for(20ms);
        return list("").has_value();
      }));
    }
  }

  std::shared_ptr<net::Tls> tls() const {
    return cluster->credentials.key.empty() ? nullptr : *net::Tls::for_client(cluster->credentials);
  }

  std::unique_ptr<Store> open(std::vector<std::string> endpoints, Duration timeout = 20s) {
    return *open_store(
        loop, {endpoints, tls(), &faults, timeout, /*probe_interval=*/100ms, /*page_size=*/2});
  }

  template <class T>
  Result<T> await(std::optional<Result<T>>& outcome) {
    TERCET_CHECK(eventually([&] { return outcome.has_value(); }));
    return *outcome;
  }
  Result<Store::Listing> list(const std::string& prefix) {
    std::optional<Result<Store::Listing>> outcome;
    store->list(prefix, [&](auto result) { outcome = result; });
    return await(outcome);
  }
  Result<Store::Outcome> commit(Store::Transaction transaction) {
    std::optional<Result<Store::Outcome>> outcome;
    store->commit(transaction, [&](auto result) { outcome = result; });
    return await(outcome);
  }
  Store::Revision put(const std::string& key, std::optional<Bytes> value) {
    return commit({.writes = {{key, value}}}).value().revision;
  }
  bool await_break(const Watcher& watcher) {
    return eventually([&] { return watcher.breaks == 1; });
  }

  // With as many conditions and writes as a Store takes. They go as gRPC, and after a failure as
  // JSON.
  void commit_the_largest_transactions() {
    const auto key = [](int number) { return fmt::format("k/{:03}", number); };
    const auto largest = [&](Store::Revision last) {
      Store::Transaction transaction;
      for (int at = 0; at < 64; ++at) transaction.conditions.push_back({key(at), last});
      for (int at = 0; at < 511; ++at)
        transaction.writes.push_back({key(at), Bytes(at * 7, '\xff')});
      transaction.writes.push_back({key(511), std::nullopt});
      return transaction;
    };
    store = *open_store(loop, {cluster->endpoints, tls(), &faults, 20s});
    Store::Revision last = 0;
    for (const bool follows_a_failure : {false, true}) {
      const auto commit_largest = [&](Store::Revision after) {
        if (follows_a_failure) {
          Store::Transaction refused = largest(after);
          refused.writes.back() = refused.writes.front();  // etcd takes no key twice.
          EXPECT_FALSE(commit(refused));
        }
        return commit(largest(after)).value();
      };
      const Store::Revision before = put(key(511), "to be deleted");
      EXPECT_FALSE(commit_largest(before).committed);
      const Store::Outcome outcome = commit_largest(last);
      EXPECT_TRUE(outcome.committed);
      EXPECT_EQ(last = outcome.revision, before + 1);
      const Store::Listing listing = list("k/").value();
      ASSERT_EQ(listing.items.size(), 511);
      for (int at = 0; at < 511; ++at) {
        EXPECT_EQ(listing.items[at].modified, last);
        EXPECT_TRUE(listing.items[at].value == Bytes(at * 7, '\xff')) << at;
      }
    }
  }

  net::Faults faults{loop};
  std::optional<EtcdCluster> cluster;
  std::unique_ptr<Store> store;
};

TEST_F(EtcdStoreTest, ACommitTakesEffectOnlyIfItsConditionsHold) {
  start(1);
  const Bytes big = loop.random_bytes(1 << 20);
  const Store::Outcome created = commit({{{"a", 0}}, {{"a", big}, {"b", ""}}}).value();
  EXPECT_TRUE(created.committed);
  EXPECT_FALSE(commit({{{"a", 0}}, {{"a", "again"}}}).value().committed);
  EXPECT_FALSE(commit({{{"a", created.revision}, {"c", 1}}, {{"a", "again"}}}).value().committed);
  EXPECT_TRUE(commit({{{"a", created.revision}}}).value().committed);

  const Store::Listing listing = list("").value();
  ASSERT_EQ(listing.items.size(), 2);
  EXPECT_TRUE(listing.items[0].value == big);
  EXPECT_EQ(listing.items[1].value, "");
  EXPECT_EQ(listing.items[1].modified, created.revision);
}

TEST_F(EtcdStoreTest, TheLargestTransactionMakesOneRevisionOrNone) {
  start(1);
  commit_the_largest_transactions();
}

TEST_F(EtcdStoreTest, OverTlsTheLargestTransactionMakesOneRevisionOrNone) {
  start(1, /*secure=*/true);
  commit_the_largest_transactions();
}

TEST_F(EtcdStoreTest, AListingOfManyPagesIsOfOneRevision) {
  start(1);
  put("k0", "outside the prefix");
  const auto everything = [](int version) {
    Store::Transaction transaction;
    for (int key = 0; key < 21; ++key)
      transaction.writes.push_back({fmt::format("k/{}", key), std::to_string(version)});
    return transaction;
  };
  ASSERT_TRUE(commit(everything(0)));
  int version = 0;
  std::function<void(Result<Store::Outcome>)> rewrite = [&](auto) {
    store->commit(everything(++version), rewrite);
  };
  rewrite({});

  while (version < 20) {
    const Store::Listing listing = list("k/").value();
    ASSERT_EQ(listing.items.size(), 21);
    for (const Store::Item& item : listing.items) EXPECT_EQ(item.modified, listing.revision);
  }
  store.reset();
}

TEST_F(EtcdStoreTest, OverTlsAWatchSeesPastAndFutureAndStrangersSeeNothing) {
  start(1, /*secure=*/true);
  const Store::Revision first = put("k/a", "unseen");
  put("k/a", "past");
  Watcher watcher(*store, "k/", first);
  put("other", "unseen");
  put("k/a", std::nullopt);
  ASSERT_TRUE(eventually([&] { return watcher.seen.size() == 2; }));
  EXPECT_THAT(watcher.seen, ElementsAre(fmt::format("k/a=past@{}", first + 1),
                                        fmt::format("k/a-@{}", first + 3)));
  run_for(300ms);
  EXPECT_EQ(watcher.breaks, 0);

  watcher.watch.reset();
  store = *open_store(
      loop, {cluster->endpoints, *net::Tls::for_client({cluster->credentials.authority})});
  EXPECT_FALSE(list(""));
}

TEST_F(EtcdStoreTest, AWatchFromACompactedRevisionBreaks) {
  start(1);
  const Store::Revision first = put("k", "1");
  put("k", "2");
  const std::string request = fmt::format(R"({{"revision":{}}})", put("k", "3"));
  ASSERT_EQ(http::fetch({"POST", cluster->endpoints[0] + "/v3/kv/compaction", {}, request}, 30s)
                .value()
                .status,
            200);
  const Watcher watcher(*store, "k", first);
  EXPECT_TRUE(await_break(watcher));
  EXPECT_THAT(watcher.seen, IsEmpty());
}

TEST_F(EtcdStoreTest, AWatchMissesNoDeletionAtTheCompactedRevision) {
  start(1);
  const Store::Revision before = put("k", "1");
  const Store::Revision deleted = put("k", std::nullopt);
  const std::string request = fmt::format(R"({{"revision":{},"physical":true}})", deleted);
  ASSERT_EQ(http::fetch({"POST", cluster->endpoints[0] + "/v3/kv/compaction", {}, request}, 30s)
                .value()
                .status,
            200);
  put("k2", "2");
  const Watcher watcher(*store, "k", before);
  ASSERT_TRUE(eventually([&] { return watcher.breaks > 0 || !watcher.seen.empty(); }));
  EXPECT_TRUE(watcher.breaks > 0 || watcher.seen.front() == fmt::format("k-@{}", deleted))
      << "it went on with " << watcher.seen.front();
}

TEST_F(EtcdStoreTest, AWatchBreaksWhenItsMemberIsCutOffPausedOrKilled) {
  start(1);
  const std::unique_ptr<Store> impatient = open(cluster->endpoints, 1s);
  const std::pair<Task, Task> troubles[] = {
      {[&] { ASSERT_TRUE(faults.inject({.kind = net::FaultKind::kCut, .etcd = true})); },
       [&] { faults.clear_all(); }},
      {[&] { cluster->signal(0, SIGSTOP); }, [&] { cluster->signal(0, SIGCONT); }},
      {[&] { cluster->signal(0, SIGKILL); }, [] {}},
  };
  for (const auto& [begin, end] : troubles) {
    const Watcher watcher(*impatient, "k", put("k", "v") - 1);
    ASSERT_TRUE(eventually([&] { return !watcher.seen.empty(); }));
    begin();
    EXPECT_TRUE(await_break(watcher));
    end();
  }
}

TEST_F(EtcdStoreTest, TwoMembersOfThreeServeAndALoneOneAnswersNothing) {
  start(3);
  const std::unique_ptr<Store> of_last = open({cluster->endpoints[2]});
  store = open(cluster->endpoints, 1s);
  cluster->signal(0, SIGKILL);
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(eventually([&] { return commit({.writes = {{"k", "v"}}}) && list("k"); }));
  }

  const Watcher watcher(*of_last, "k", 0);
  ASSERT_TRUE(eventually([&] { return !watcher.seen.empty(); }));
  cluster->signal(1, SIGKILL);
  EXPECT_TRUE(await_break(watcher));
  EXPECT_FALSE(list("k"));
  for (int member = 0; member < 3; ++member) EXPECT_FALSE(commit({.conditions = {{"k", 0}}}));
}

// The store's timeout is longer than the test's patience, so only a hedged call can be answered.
TEST_F(EtcdStoreTest, ACallDoesNotWaitForAMemberThatHasFrozen) {
  start(3);
  store = open(cluster->endpoints, 1h);
  Store::Revision revision = put("k", "v");
  for (size_t member = 0; member < 3; ++member) {
    cluster->signal(member, SIGSTOP);
    ASSERT_TRUE(eventually([&] {
      std::ignore = commit({{{"k", revision}}, {{"k", "v"}}});
      const auto listing = list("k");
      if (!listing) return false;
      const Store::Revision before = std::exchange(revision, listing->items.at(0).modified);
      return revision != before;
    }));
    cluster->signal(member, SIGCONT);
  }
}

}  // namespace
}  // namespace tercet::etcd
