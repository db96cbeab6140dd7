#include <gtest/gtest-spi.h>

#include <random>

#include "guest/keys/key_table.h"
#include "guest/keys/memories.h"
#include "guest/work/open_requests.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

GuestSpec remembering(uint32_t keys, Duration lifetime = 24h, uint32_t history = 5'000'000) {
  GuestSpec spec = usual_spec();
  spec.key_limit = keys;
  spec.key_history = history;
  spec.key_lifetime = lifetime;
  return spec;
}

Key key_named(const KeyHasher& hasher, ByteView key) {
  return {.name = hasher.name(key), .stamp = stamp_of(key)};
}

Received count(Driver& driver, const std::string& key) { return driver.ask({"/count", "", key}); }

TEST(Keys, ARepeatGetsTheFirstReplyAndNeverReachesTheGuest) {
  Driver driver("puppet");
  EXPECT_FALSE(count(driver, "a").replayed);
  driver.restore();
  const Received repeat =
      driver.ask({.target = "/count", .key = "a", .headers = "X-Request-Id: 2\r\n"});
  EXPECT_TRUE(repeat.replayed);
  EXPECT_EQ(repeat.body, "1");
  EXPECT_EQ(count(driver, "").body, "2");
  EXPECT_EQ(count(driver, "").body, "3");
}

TEST(Keys, ARepeatWaitsForTheFirstReply) {
  Driver driver("puppet");
  const InputId first = driver.send({"/hold", "", "a"});
  const InputId repeat = driver.send({"/hold", "", "a"});
  EXPECT_EQ(driver.ask({"/hold", "other", "a"}).status, 422);
  EXPECT_FALSE(driver.reply_to(repeat));
  driver.restore();
  EXPECT_EQ(driver.ask({"/release"}).number(), 1);
  EXPECT_TRUE(driver.reply_to(repeat).value().replayed);
  EXPECT_EQ(driver.reply_to(repeat)->body, driver.reply_to(first).value().body);
}

TEST(Keys, OnlySoManyRepeatsMayWait) {
  Driver driver("puppet");
  for (size_t i = 0; i <= OpenRequests::kMaxRepeats; ++i) driver.send({"/hold", "", "a"});
  EXPECT_EQ(driver.ask({"/hold", "", "a"}).status, 409);
  driver.ask({"/release"});
  EXPECT_EQ(driver.outputs_of(OutputKind::kReply).size(), OpenRequests::kMaxRepeats + 3);
}

TEST(Keys, AnotherRequestWithTheSameKeyIsRefused) {
  Driver driver("puppet");
  driver.ask({"/count", "x", "a"});
  EXPECT_EQ(driver.ask({"/count", "y", "a"}).status, 422);
  EXPECT_EQ(driver.ask({"/countx", "", "a"}).status, 422);
  EXPECT_EQ(driver.ask({"/count", "x", "a", "PUT"}).status, 422);
  EXPECT_EQ(driver.ask({"/count", "x", "a"}).body, "1");
}

Received count_as(Driver& driver, const std::string& headers) {
  return driver.ask({.target = "/count", .key = "a", .headers = headers});
}

TEST(Credentials, AKnownKeyWithOthersIsRefusedAndIsNoNewInput) {
  for (const std::string name :
       {"Authorization", "Cookie", "X-API-Key", "apikey", "X-Auth-Token"}) {
    Driver driver("puppet");
    count_as(driver, name + ": alice\r\n");
    driver.restore();
    for (const std::string& other :
         {name + ": mallory\r\n", name + ": Alice\r\n", std::string(),
          name + ": alice\r\n" + name + ": mallory\r\n", std::string("X-Other-Key: alice\r\n")}) {
      EXPECT_EQ(count_as(driver, other).status, 422) << other;
    }
    EXPECT_TRUE(count_as(driver, name + ": alice\r\n").replayed);
    EXPECT_EQ(count(driver, "").body, "2");
  }
}

TEST(Credentials, AStrangerCannotTellWhetherItGuessedTheBody) {
  Driver driver("puppet");
  driver.ask({"/count", "x", "a", "POST", "Authorization: alice\r\n"});
  EXPECT_EQ(driver.ask({"/count", "x", "a"}).body, driver.ask({"/count", "y", "a"}).body);
}

TEST(Credentials, AStrangerDoesNotWaitForAnUnansweredRequest) {
  Driver driver("puppet");
  driver.send({"/hold", "", "a", "POST", "Authorization: alice\r\n"});
  driver.run_for(1ms);
  driver.restore();
  EXPECT_EQ(driver.ask({"/hold", "", "a", "POST", "Authorization: mallory\r\n"}).status, 422);
  EXPECT_EQ(driver.ask({"/release"}).number(), 1);
}

TEST(Credentials, AnHonestRetryMayChangeAllElse) {
  Driver driver("puppet");
  count_as(driver,
           "Authorization: alice\r\nCookie: a=1; b=2\r\nIdempotency-Key: a\r\n"
           "Traceparent: 1\r\nX-Auth-Nonce: 1\r\n");
  EXPECT_TRUE(count_as(driver,
                       "X-Auth-Nonce: 2\r\ncookie: b=2\r\ncookie: a=1\r\nX-Request-Id: 2\r\n"
                       "Idempotency-Key: \"a\"\r\nAUTHORIZATION: alice\r\n")
                  .replayed);
}

TEST(Credentials, ADeploymentMayAddAndIgnoreHeaders) {
  GuestSpec spec = usual_spec();
  spec.credential_headers = {"x-merchant"};
  spec.ignored_headers = {"authorization"};
  Driver driver("puppet", spec);
  count_as(driver, "X-Merchant: alice\r\nAuthorization: signature 1\r\n");
  EXPECT_TRUE(count_as(driver, "X-Merchant: alice\r\nAuthorization: signature 2\r\n").replayed);
  EXPECT_EQ(count_as(driver, "X-Merchant: mallory\r\nAuthorization: signature 1\r\n").status, 422);
}

TEST(Keys, ExactlyTheLastSoManyKeepTheirReplies) {
  Driver driver("puppet", remembering(3));
  for (const char* key : {"a", "b", "c", "d"}) count(driver, key);
  EXPECT_TRUE(count(driver, "b").replayed);
  EXPECT_EQ(count(driver, "a").status, 410);
  EXPECT_EQ(count(driver, "e").body, "5");
}

TEST(Keys, WithoutTheirRepliesOutliveCrashesUpgradesAndSnapshots) {
  GuestSpec spec = remembering(1, 24h, 100);
  Driver driver("puppet", spec);
  for (int key = 0; key <= 100; ++key) count(driver, std::to_string(key));
  EXPECT_EQ(driver.ask({"/trap"}).status, 500);
  spec.key_history = 100'000;
  ASSERT_EQ(driver.upgrade(spec), "");
  for (int key = 101; key <= 400; ++key) count(driver, std::to_string(key));
  driver.restore();
  for (int key = 0; key < 400; ++key) EXPECT_EQ(count(driver, std::to_string(key)).status, 410);

  spec.key_history = 10;
  ASSERT_NE(driver.upgrade(spec), "");
  driver.restore();
  for (int key = 390; key < 400; ++key) EXPECT_EQ(count(driver, std::to_string(key)).status, 410);
  EXPECT_EQ(count(driver, "0").status, 410);
}

TEST(Keys, WithoutTheirRepliesExpireToo) {
  Driver driver("puppet", remembering(1, 10s));
  for (const char* key : {"a", "b"}) count(driver, key);
  driver.run_for(9s);
  EXPECT_EQ(count(driver, "a").status, 410);
  driver.run_for(1s);
  EXPECT_EQ(count(driver, "a").body, "3");
  count(driver, "c");
  EXPECT_EQ(count(driver, "a").status, 410);
}

TEST(Keys, ThatExpireWithTheirRepliesTakeNoMemoryInTheHistory) {
  const GuestSpec spec = remembering(100, 10s);
  const Memories memories = Memories::reserve(spec).value();
  KeyTable table(spec, spec.format, memories, {});
  const KeyHasher hasher(spec);
  for (int i = 0; i < 1000; ++i) {
    table.remember(key_named(hasher, std::to_string(i)), VirtualTime(1s * i), "done");
  }
  EXPECT_EQ(memories.key_history->size(), 0);
}

TEST(Keys, ExpireAndMayThenBeUsedAgain) {
  Driver driver("puppet", remembering(100, 10s));
  for (const char* key : {"a", "b", "c", "d"}) count(driver, key);
  driver.run_for(9s);
  EXPECT_TRUE(count(driver, "d").replayed);
  driver.run_for(1s);
  EXPECT_EQ(count(driver, "d").body, "5");
  count(driver, "sweeps the first d away");
  EXPECT_EQ(count(driver, "d").body, "5");
}

TEST(Keys, OfParkedRequestsAreJudgedAsOfWhenThoseCame) {
  Driver driver("puppet", remembering(2, 10s));
  for (const char* key : {"without a reply", "a", "b"}) count(driver, key);
  driver.run_for(5s);
  const auto park = [&](const std::string& key) { return driver.park({"/count", "", key}); };
  const InputId repeat = park("a"), fresh = park(uuid_at(driver.now()));
  const InputId late_repeat = park("without a reply");
  driver.run_for(1min);
  const InputId used_again = park("b");
  driver.restore();
  driver.run_for(1min);
  driver.replica().recall(driver.now());
  driver.run_for(1s);

  EXPECT_EQ(driver.reply_to(repeat).value().body, "2");
  EXPECT_EQ(driver.reply_to(fresh).value().body, "4");
  EXPECT_EQ(driver.reply_to(late_repeat).value().status, 410);
  EXPECT_EQ(driver.reply_to(used_again).value().body, "5");
  driver.run_for(10s);
  EXPECT_EQ(count(driver, "b").body, "6") << "keys age again";
}

TEST(Keys, OfParkedRequestsAreJudgedLikewiseByARestoredGuest) {
  const GuestSpec spec = remembering(100, 10s);
  Driver driver("puppet", spec);
  count(driver, "a");
  driver.park({"/count", "", "a"});
  for (const uint32_t number : {1, 2}) driver.park({"/count", "", uuid_at(driver.now(), number)});
  driver.run_for(1min);
  driver.replica().skip_to(driver.now());
  GuestSpec third = spec;
  third.format = test::tested_format();
  Driver copy("puppet", third, driver.back_up());
  EXPECT_EQ(count(copy, "b").body, "4");
}

TEST(Keys, LargeRepliesPushOlderKeysOut) {
  Driver driver("puppet", remembering(100));
  std::vector<std::string> bodies;
  for (int i = 0; i < 20; ++i) {
    bodies.push_back(driver.ask({"/large/1000000", "", std::to_string(i)}).body);
  }
  driver.restore();
  for (int i = 4; i < 20; ++i) {
    EXPECT_TRUE(driver.ask({"/large/1000000", "", std::to_string(i)}).body == bodies[i]) << i;
  }
  EXPECT_EQ(driver.ask({"/large/1000000", "", "3"}).status, 410);
}

TEST(Keys, ACallersHashesDoNotDependOnTheCallerBefore) {
  const GuestSpec spec{.seed = "seed"};
  const KeyHasher used(spec);
  const std::string token(32, 'a'), other = token.substr(1) + "b", longer = token + "c";
  for (const std::string& hash : {token, token, other, token, longer, longer, token.substr(1)}) {
    EXPECT_EQ(used.of_token(hash), used.fingerprint({"bearer token", hash}));
    EXPECT_EQ(used.of_headers(hash), used.fingerprint({"caller's headers", hash}));
  }
}

TEST(Uuids, AreToldFromOtherKeys) {
  EXPECT_EQ(stamp_of("017f22e2-79b0-7cc3-98c4-dc0c0c07398f"), 0x017f22e279b0);
  EXPECT_EQ(stamp_of("017F22E2-79B0-7CC3-B8C4-DC0C0C07398F"), 0x017f22e279b0);
  EXPECT_EQ(stamp_of("017f22e2-79b0-4cc3-98c4-dc0c0c07398f"), kNoStamp);
  EXPECT_EQ(stamp_of("017f22e2-79b0-7cc3-c8c4-dc0c0c07398f"), kNoStamp);
  EXPECT_EQ(stamp_of("017f22e2-79b0-7cc3-98c4-dc0c0c07398g"), kNoStamp);
  EXPECT_EQ(stamp_of("017f22e2"), kNoStamp);
}

TEST(Uuids, AreJudgedByEachOfTheirBytes) {
  const std::string uuid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
  for (size_t at = 0; at < uuid.size(); ++at) {
    const ByteView allowed = uuid[at] == '-' ? "-"
                             : at == 14      ? "7"
                             : at == 19      ? "89abAB"
                                             : "0123456789abcdefABCDEF";
    for (int byte = 0; byte < 256; ++byte) {
      std::string key = uuid;
      key[at] = static_cast<char>(byte);
      const Stamp expected = allowed.find(key[at]) == ByteView::npos
                                 ? kNoStamp
                                 : std::stoll(key.substr(0, 8) + key.substr(9, 4), nullptr, 16);
      ASSERT_EQ(stamp_of(key), expected) << at << " " << byte;
    }
  }
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST(Uuids, OpenBugAreNotSeenInAHashOfTheSameForm) {
  Driver driver("puppet");
  const int status = count(driver, "c4ca4238-a0b9-7382-8dcc-509a6f75849b").status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "400");
}

TEST(Uuids, AreGoneOnceForgotten) {
  Driver driver("puppet", remembering(2));
  const std::string first = uuid_at(driver.now());
  for (int i = 0; i < 3; ++i) EXPECT_EQ(count(driver, uuid_at(driver.now())).status, 200);
  driver.restore();
  EXPECT_EQ(count(driver, first).status, 410);
}

TEST(Uuids, ThatWereNeverUsedAreTakenWhileTheHistoryReachesBackToThem) {
  Driver driver("puppet", remembering(1, 24h, 10));
  const std::string delayed = uuid_at(driver.now(), 1), later_still = uuid_at(driver.now(), 2);
  const auto serve_others = [&](int requests) {
    while (requests-- > 0) {
      driver.run_for(1s);
      count(driver, uuid_at(driver.now() - 10ms));
    }
  };
  serve_others(5);
  EXPECT_EQ(count(driver, delayed).status, 200);
  serve_others(20);
  EXPECT_EQ(count(driver, delayed).status, 410);
  EXPECT_EQ(count(driver, later_still).status, 410);
}

TEST(Uuids, AreGoneOnceOlderThanTheLifetime) {
  Driver driver("puppet", remembering(100, 10s));
  const std::string ahead = uuid_at(VirtualTime(1min));
  EXPECT_EQ(count(driver, ahead).status, 200);
  driver.run_for(11s);
  EXPECT_EQ(count(driver, ahead).status, 410);
  EXPECT_EQ(count(driver, uuid_at(VirtualTime(0s))).status, 410);
  EXPECT_EQ(count(driver, uuid_at(VirtualTime(2s))).status, 200);
}

TEST(Uuids, FromAFastClockNeitherLockOthersOutNorCountTwice) {
  Driver driver("puppet", remembering(2, 24h, 2));
  const std::string ahead = uuid_at(VirtualTime(4min), 1);
  EXPECT_EQ(count(driver, ahead).status, 200);
  EXPECT_EQ(count(driver, uuid_at(VirtualTime(1000h))).status, 400);
  for (int minute = 0; minute < 12; ++minute) {
    for (int i = 0; i < 3; ++i) EXPECT_EQ(count(driver, uuid_at(driver.now())).status, 200);
    EXPECT_EQ(count(driver, ahead).status, 410);
    driver.run_for(1min);
    driver.restore();
  }
}

TEST(Uuids, ForgottenUnderAWrongCalendarNeitherLockOthersOutNorCountTwice) {
  Driver driver("puppet", remembering(2, 24h, 2));
  const WallTime born = usual_spec().born;
  const std::string early = uuid_at(driver.now());
  EXPECT_EQ(count(driver, early).status, 200);

  driver.replica().set_clocks({born + 48h});
  std::vector<std::string> ahead;
  for (size_t i = 0; i < 2 * StampSpans::kMaxSpans; ++i) {
    EXPECT_EQ(count(driver, ahead.emplace_back(uuid_at(driver.now() + 48h))).status, 200);
    driver.run_for(2s);
  }

  driver.replica().set_clocks({born});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(count(driver, uuid_at(driver.now())).status, 200);
  EXPECT_EQ(count(driver, early).status, 410);
  driver.restore();
  driver.run_for(48h - 1min);
  for (const std::string& key : ahead) EXPECT_EQ(count(driver, key).status, 410);
}

TEST(Uuids, AreNeverNewTwiceWhateverTheCalendarDoes) {
  const GuestSpec spec = remembering(50, 2s, 300);
  const Memories memories = Memories::reserve(spec).value();
  KeyTable table(spec, spec.format, memories, {});
  const KeyHasher hasher(spec);
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  std::vector<Key> used;
  VirtualTime now;
  Duration error{};
  KeyTable::Remembered first;
  for (uint32_t i = 0; i < 20'000; ++i) {
    now += 1us * (random() % 2000);
    if (random() % 50 == 0) {
      error = 1s * (random() % 2000) - 1000s;
      table.set_clocks({spec.born + error});
    }
    const Key key = key_named(hasher, uuid_at(now + error, i));
    if (table.find(key, now, first) == KeyTable::Finding::kNew) {
      table.remember(key, now, "done");
      used.push_back(key);
    }
    ASSERT_NE(table.find(used[random() % used.size()], now, first), KeyTable::Finding::kNew);
  }
}

TEST(Uuids, AreNeverNewTwiceWhateverTheClientsClocks) {
  const GuestSpec spec = remembering(50, 2s, 300);
  const Memories memories = Memories::reserve(spec).value();
  KeyTable table(spec, spec.format, memories, {});
  const KeyHasher hasher(spec);
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  std::vector<Key> used;
  VirtualTime now;
  KeyTable::Remembered first;
  for (uint32_t i = 0; i < 20'000; ++i) {
    now += 1us * (random() % 1000 == 0 ? 3'000'000 : random() % 2000);
    const Key key = key_named(hasher, uuid_at(now + 1ms * (random() % 400'000) - 10s, i));
    if (table.find(key, now, first) == KeyTable::Finding::kNew) {
      table.remember(key, now, "done");
      used.push_back(key);
    }
    if (used.empty()) continue;
    ASSERT_NE(table.find(used[random() % used.size()], now, first), KeyTable::Finding::kNew);
  }
  EXPECT_EQ(table.state().forgotten.listed.size(), ForgottenKeys::kMaxListed);
}

class KeysByKind : public testing::Test {
 protected:
  static Sent read_by_a_sibling(const std::string& target, const std::string& key) {
    return {target, "", key, "GET", "Tercet-Caller: shop\r\n"};
  }
};

TEST_F(KeysByKind, UuidsHaveTheRoomThatOrdinaryKeysLeaveFree) {
  Driver original("puppet", remembering(1, 24h, 30));
  const VirtualTime start = original.now();
  std::vector<std::string> used;
  const auto serve_others = [&](Driver& driver, int pairs) {
    for (int i = 0; i < 2 * pairs; ++i) {
      used.push_back(i % 2 == 0 ? std::to_string(used.size())
                                : uuid_at(start + 1ms + 1s * std::ssize(used)));
      driver.run_for(1s);
      ASSERT_EQ(count(driver, used.back()).status, 200);
    }
  };
  serve_others(original, 10);
  original.restore();
  EXPECT_EQ(count(original, uuid_at(start, 1)).status, 200);
  Driver successor = original.successor();
  EXPECT_EQ(count(successor, uuid_at(start, 2)).status, 200);
  serve_others(successor, 20);
  EXPECT_EQ(count(successor, uuid_at(start, 3)).status, 410);
  successor.restore();
  for (const std::string& key : used) {
    const Received repeat = count(successor, key);
    EXPECT_TRUE(repeat.replayed || repeat.status == 410) << key;
  }
}

TEST_F(KeysByKind, SiblingsReadsLeaveAClientsReplyAlone) {
  for (const auto& [target, reads] : {std::pair("/large/1000000", 20), {"/count", 120}}) {
    Driver original("puppet", remembering(100));
    const VirtualTime start = original.now();
    const auto read = [&](Driver& driver, int number) {
      return driver.ask(read_by_a_sibling(target, uuid_at(start, number)));
    };
    count(original, "payment");
    for (int i = 0; i < reads; ++i) ASSERT_EQ(read(original, i).status, 200);
    original.restore();
    Driver successor = original.successor();
    for (int i = reads; i < 2 * reads; ++i) ASSERT_EQ(read(successor, i).status, 200);
    EXPECT_TRUE(count(successor, "payment").replayed) << target;
    EXPECT_TRUE(read(successor, 2 * reads - 15).replayed) << target;
    EXPECT_EQ(read(successor, 0).status, 410) << target;
  }
}

TEST_F(KeysByKind, OpenAgainAfterTheirLimitIsLowered) {
  Driver driver("puppet", remembering(100));
  ASSERT_EQ(driver.upgrade(remembering(100'000)), "");
  for (int i = 0; i < 40; ++i)
    driver.ask(read_by_a_sibling("/large/1000000", uuid_at(driver.now())));
  count(driver, "payment");
  ASSERT_EQ(driver.upgrade(remembering(100)), "");
  driver.restore();
  EXPECT_TRUE(count(driver, "payment").replayed);
  Driver successor = driver.successor();
  EXPECT_TRUE(count(successor, "payment").replayed);
}

TEST_F(KeysByKind, SiblingsReadsHaveHalfOfAFullTable) {
  Driver driver("puppet", remembering(10));
  const VirtualTime start = driver.now();
  const auto read = [&](int i) {
    return driver.ask(read_by_a_sibling("/count", uuid_at(start, i)));
  };
  for (int i = 0; i < 10; ++i) count(driver, std::to_string(i));
  for (int i = 0; i < 20; ++i) read(i);
  for (int i = 5; i < 10; ++i) {
    EXPECT_TRUE(count(driver, std::to_string(i)).replayed) << i;
    EXPECT_TRUE(read(10 + i).replayed) << i;
  }
  EXPECT_EQ(driver.ask({"/count", "", uuid_at(start, 19), "GET"}).status, 422);
}

TEST_F(KeysByKind, NoMixIsEverNewTwiceOrOutgrowsItsMemory) {
  GuestSpec spec = remembering(50, 24h, 20'000);
  const Memories memories = Memories::reserve(spec).value();
  auto table = std::make_unique<KeyTable>(spec, spec.format, memories, KeyTable::State{});
  const KeyHasher hasher(spec);
  std::mt19937 random(7);
  std::vector<Key> keys;
  const auto reply = [](size_t i) {
    return Bytes(i % 500 == 0 ? 9'000'000 : 1 + i % 3000, 'a' + i % 26);
  };
  for (uint32_t i = 0; i < 40'000; ++i) {
    const VirtualTime now(1s + i * 1ms);
    if (i % 3000 == 0)
      table = std::make_unique<KeyTable>(spec, spec.format, memories, table->state());
    const auto kind = i < 9000 ? 1 : random() % 3;
    keys.push_back(key_named(hasher, kind == 0 ? std::to_string(i) : uuid_at(now - 1s, i)));
    if (kind == 2) keys.back().credentials = Key::kOfASiblingsRead;
    KeyTable::Remembered first;
    ASSERT_EQ(table->find(keys.back(), now, first), KeyTable::Finding::kNew);
    table->remember(keys.back(), now, reply(i));
    const size_t earlier = i - random() % std::min(i + 1, i % 2 == 0 ? 100 : i + 1);
    const KeyTable::Finding finding = table->find(keys[earlier], now, first);
    ASSERT_NE(finding, KeyTable::Finding::kNew);
    ASSERT_TRUE(finding != KeyTable::Finding::kUsed || KeyTable::reply_of(first) == reply(earlier));
  }
  EXPECT_LE(table->state().history_in_use(), ByteQueue::memory_for(202'000));
}

TEST_F(KeysByKind, AnInheritedCallIsJudgedByTheVotedCalendarAndNotByTheControllers) {
  for (const Duration error : {-1h, 0h, 1h}) {
    Driver driver("puppet");
    const WallTime born = usual_spec().born + error;
    driver.replica().set_clocks({born});
    const auto status_of_call_at = [&](Duration age) {
      const std::string key = std::to_string(age.count());
      const InputId call = driver.deliver(ClientInput{.key = key,
                                                      .request = {"POST", "/count"},
                                                      .caller = CallerIdentity{},
                                                      .made_at = born + age});
      driver.run_for(10ms);
      return driver.reply_to(call).value().status;
    };
    driver.run_for(10s);
    EXPECT_EQ(status_of_call_at(-100ms), 410);
    EXPECT_EQ(status_of_call_at(3s), 200);
  }
}

}  // namespace
}  // namespace tercet::replica
