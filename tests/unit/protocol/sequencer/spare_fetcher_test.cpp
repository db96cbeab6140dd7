#include "protocol/replication/spare_fetcher.h"

#include "fixture.h"

namespace tercet::protocol {
namespace {

using Spare = SpareLog<Sealing>;

class SpareLogTest : public WithLog {
 protected:
  void seal_and_cut(size_t count, size_t bytes, bool is_lacked = true) {
    seal(count, bytes);
    spare.cut(log, log.last(), is_lacked);
  }

  Spare spare;
};

TEST_F(SpareLogTest, LetsGoOfAllWhenItOverflowsAndKeepsNothingUntilNoSeatLacksIt) {
  for (const size_t bytes : {0, 1 << 20}) {
    const size_t most = bytes == 0 ? Spare::kMostOfOthers : Spare::kMostOfBatches;
    seal_and_cut(1, bytes, /*is_lacked=*/false);
    seal_and_cut(most / (sizeof(Entry) + bytes), bytes);
    EXPECT_EQ(spare.entries().last() + 1, log.first());
    EXPECT_GT(spare.entries().weight(), most - sizeof(Entry) - bytes);
    seal_and_cut(1, bytes);
    EXPECT_TRUE(spare.empty());

    const Index first = log.first();
    spare.put_back(log);
    EXPECT_EQ(log.first(), first);
    seal_and_cut(1, bytes);
    EXPECT_TRUE(spare.empty());
    EXPECT_FALSE(spare.prepend({.index = log.first() - 1}, {}));
  }
}

// The log has entry 9 alone, and seat c is down.
class SpareFetcherTest : public WithThreeSeats {
 protected:
  SpareFetcherTest() {
    for (Index index = 1; index <= 9; ++index) {
      Entry entry{.index = index, .epoch = {1}};
      authenticator.sign(entry, index == 1 ? Digest{} : log[index - 1].mac);
      sealed.push_back(entry);
      log.append(entry, {now});
    }
    admit({"a", "b"});
    log.drop_before(9);
  }

  Fetched entries(int first, int last) const {
    return {{sealed.begin() + first - 1, sealed.begin() + last}};
  }
  void answer(const std::string& host, Fetched fetched) {
    fetcher.on_fetched(slot(host), std::move(fetched), now);
  }
  // How long it is until somebody is asked for the entries before that one.
  Duration wait_for_a_request(Index before) {
    const RealTime since = now;
    while (asked_for(before).empty() && now - since < 1h) now += 100ms;
    return now - since;
  }
  void drain_b() {
    ASSERT_EQ(asked_for(9), "b");
    answer("b", {});
    ASSERT_EQ(asked_for(9), "a");
  }
  // Who is asked for the entries before that one. Empty if nobody is.
  std::string asked_for(Index before) {
    fetcher.poll(now);
    for (const char* host : {"a", "b", "c"}) {
      for (const FetchEarlier& fetch : transport.take<FetchEarlier>(host)) {
        if (fetch.before == before) return host;
      }
    }
    return {};
  }

  std::vector<Entry> sealed;
  Spare spare;
  SpareFetcher fetcher{authenticator, tracker, log, spare};
};

TEST_F(SpareFetcherTest, AsksTheSeatsInTurnUntilNeitherHasMore) {
  ASSERT_EQ(asked_for(9), "b");
  EXPECT_EQ(asked_for(9), "");
  now += 1s;
  ASSERT_EQ(asked_for(9), "a");
  answer("a", entries(6, 8));
  answer("b", entries(6, 8));
  now += 4s;
  ASSERT_EQ(asked_for(6), "b");
  answer("b", entries(3, 5));
  ASSERT_EQ(asked_for(3), "a");
  answer("a", {});
  ASSERT_EQ(asked_for(3), "b");
  answer("b", {});
  EXPECT_EQ(asked_for(3), "");
  spare.put_back(log);
  EXPECT_EQ(log.first(), 3u);
  EXPECT_EQ(log.weight(), 7 * sizeof(Entry));
}

TEST_F(SpareFetcherTest, AsksNoSeatThatHasYetToAnswer) {
  ASSERT_EQ(asked_for(9), "b");
  now += 1s;
  ASSERT_EQ(asked_for(9), "a");
  answer("a", entries(8, 8));
  ASSERT_EQ(asked_for(8), "a");
  for (int second = 0; second < 8; ++second) {
    now += 1s;
    EXPECT_EQ(asked_for(8), "");
  }
}

TEST_F(SpareFetcherTest, LetsASeatRestAfterASlowAnswer) {
  drain_b();
  now += 550ms;
  answer("a", entries(8, 8));
  EXPECT_EQ(wait_for_a_request(8), 2s);
  now += 50ms;
  answer("a", entries(7, 7));
  EXPECT_EQ(wait_for_a_request(7), 0s);
}

TEST_F(SpareFetcherTest, RepeatsARequestThatWasLost) {
  drain_b();
  EXPECT_EQ(wait_for_a_request(9), 12s);
  answer("a", entries(8, 8));
  EXPECT_EQ(wait_for_a_request(8), 0s);
}

TEST_F(SpareFetcherTest, AsksAgainInANewSessionWithinSecondsThoughNoAnswerEverCame) {
  const auto reconnect = [&] {
    now += 100ms;
    follower("a").close_session(now);
    fence("a", intact_log(9));
    follower("a").admit({}, now);
  };
  drain_b();
  for (const Duration rest : {2s, 8s, 8s, 8s, 8s, 8s}) {
    reconnect();
    EXPECT_EQ(wait_for_a_request(9), rest);
  }
  answer("a", entries(8, 8));
  ASSERT_EQ(asked_for(8), "a");
  reconnect();
  EXPECT_EQ(wait_for_a_request(8), 2s);
}

TEST_F(SpareFetcherTest, TakesNothingButTheEntryThatTheNextOneNames) {
  Fetched altered = entries(8, 8), never_saved = entries(8, 8);
  altered.entries[0].skips = never_saved.entries[0].skips = true;
  authenticator.sign(never_saved.entries[0], sealed[6].mac);
  ASSERT_EQ(asked_for(9), "b");
  for (const Fetched& lie : {altered, never_saved, entries(5, 7)}) {
    answer("b", lie);
    EXPECT_TRUE(spare.empty());
  }
  ASSERT_EQ(asked_for(9), "a");
  answer("a", entries(7, 8));
  EXPECT_EQ(asked_for(7), "a");
}

}  // namespace
}  // namespace tercet::protocol
