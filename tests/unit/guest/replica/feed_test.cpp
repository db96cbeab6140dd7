// The feed of commits. tests/cluster/guests/scribe.c is driven.
#include <gtest/gtest-spi.h>

#include <random>

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/exchange/unsent_call.h"
#include "common/model/data_fill.h"
#include "guest/crypto/hash.h"
#include "support/feed_copy.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica::feeds {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;
using enum FeedStatus::State;

GuestSpec settings(std::string url = "http://reports/feed") {
  GuestSpec spec = usual_spec();
  spec.format = Format::kSixth;
  spec.restart_on_crash = true;
  spec.calls.value.feed = {std::move(url)};
  return spec;
}

class Scribe : public Driver {
 public:
  explicit Scribe(GuestSpec spec = settings(), ByteView origin = {})
      : Driver("driven_scribe", std::move(spec), origin) {
    set_terms({.keeps_running = true});
    run_for(10ms);
  }

  uint16_t write(const std::string& steps) { return ask({"/", steps}).status; }
  std::string digest() { return ask({"/", "h"}).body; }
  std::vector<Output> calls() const { return outputs_of(OutputKind::kCall); }
  Call last_call() const { return decode<Call>(calls().back().payload.view()).value(); }
  FeedStatus status() const {
    return decode<GuestFill>(outputs_of(OutputKind::kFill).back().payload).value().feed;
  }

  // Ends the open call, if there is one. The receiver sees it unless it is given a `failure`, and
  // then too if that `has_arrived`.
  bool answer(std::optional<Response> failure = {}, bool has_arrived = false) {
    const std::vector<Output> all = calls();
    if (answered_ == all.size()) return false;
    EXPECT_EQ(++answered_, all.size());
    const ByteView body = last_call().request.body;
    EXPECT_LT(body.size(), 264 << 10);
    const Response response{!failure || has_arrived ? copy.take(body) : uint16_t{0}};
    deliver(CallResult{all.back().id, failure.value_or(response), /*is_of_webhook=*/true});
    run_for(20ms);
    return true;
  }
  void catch_up() {
    do run_for(10s);
    while (answer());
  }
  void expect_exact_copy() {
    catch_up();
    EXPECT_TRUE(copy.is_whole);
    EXPECT_EQ(status().state, kCurrent);
    EXPECT_EQ(copy.digest(), digest());
  }

  test::FeedCopy copy;

 private:
  size_t answered_ = 0;
};

TEST(Feed, BeginsWithThePresentKeysAndThenHasEachCommit) {
  Scribe shop(settings(""));
  shop.write("p a 1 p b 2 c");
  EXPECT_EQ(shop.upgrade(settings()), "");
  shop.run_for(10ms);
  const auto batch = [&] { return nlohmann::json::parse(shop.last_call().request.body); };
  EXPECT_EQ(shop.last_call().request.target, "http://reports/feed");
  const nlohmann::json first = batch();
  EXPECT_EQ(first, nlohmann::json::parse(fmt::format(
                       R"({{"guest":"test","instance":"{}","born":1800000000000,"batch":1,"id":{},
                            "previous":"0000000000000000","begins":"start","commit":1,
                            "whole":false,"commits":[]}})",
                       instance_of(settings()), first["id"].dump())));
  shop.answer();
  EXPECT_EQ(batch()["previous"], first["id"]);
  EXPECT_EQ(batch()["commits"], R"([{"number":null,"time":null,"changes":[
      {"key":"YQ==","value":"Yg=="},{"key":"Yg==","value":"ZAA="}]}])"_json);
  shop.write("p c 0 c d absent c d c c");
  shop.answer();
  const int64_t time = batch()["commits"][0]["time"];
  EXPECT_NEAR(time, 1'800'000'000'000, 100);
  EXPECT_EQ(batch()["commits"],
            nlohmann::json::parse(fmt::format(
                R"([{{"number":2,"time":{0},"changes":[{{"key":"Yw==","value":""}}]}},
                    {{"number":3,"time":{0},"changes":[{{"key":"Yw==","value":null}}]}}])",
                time)));
  shop.expect_exact_copy();
}

TEST(Feed, ACurrentOneReportsNothingAndAnIdleOneSendsAnEmptyBatchEachMinute) {
  Scribe shop;
  shop.write("p a 1 c");
  shop.catch_up();
  const size_t reports = shop.outputs_of(OutputKind::kFill).size();
  for (int round = 0; round < 100; ++round) {
    shop.write("p a 1 c");
    shop.run_for(10ms);
    ASSERT_TRUE(shop.answer());
  }
  EXPECT_THAT(shop.outputs_of(OutputKind::kFill), SizeIs(reports));
  EXPECT_GT(shop.replica().next_activity(), shop.now() + 59s);
  shop.copy = {};
  shop.run_for(1min);
  EXPECT_THAT(shop.last_call().request.body, HasSubstr(R"("whole":true,"commits":[])"));
  shop.expect_exact_copy();
}

TEST(Feed, ABatchIsRepeatedUntilItIsTakenAndTheStatusSaysWhy) {
  Scribe shop;
  shop.catch_up();
  const VirtualTime committed = shop.ask({"/", "p a 1 c"}).at;
  shop.run_for(2s);
  EXPECT_EQ(std::tuple(shop.status().state, shop.status().failures), std::tuple(kBehind, 0));
  shop.write("p b 1 c");
  for (const Response failure : {unsent_call("refused"), Response{302}, Response{500}}) {
    ASSERT_TRUE(shop.answer(failure, /*has_arrived=*/failure.status == 500));
    shop.restore();
    shop.run_for(1s);
  }
  const FeedStatus status = shop.status();
  EXPECT_EQ(std::tuple(status.state, status.failures, status.last_status),
            std::tuple(kBehind, 3, 500));
  EXPECT_LT(settings().born + committed.time_since_epoch() - status.behind_since, 1ms);
  EXPECT_THAT(shop.log(), HasSubstr("batch 3 was not taken: refused"));
  shop.expect_exact_copy();
  EXPECT_EQ(shop.copy.repeats, 1);
  EXPECT_THAT(shop.copy.causes, ElementsAre("start"));
}

TEST(Feed, CommitsAndValuesThatAreLargerThanABatchComeInPieces) {
  Scribe shop(settings(""));
  shop.write("p a 1048576 p b 1000000 c m 3000 20");
  shop.upgrade(settings());
  shop.expect_exact_copy();
  const uint64_t before = shop.copy.commit;
  shop.write("p a 1000001 d b p c 1048576 c");
  for (shop.run_for(1s), shop.answer(); !shop.copy.is_whole; shop.run_for(1s)) {
    EXPECT_EQ(shop.copy.commit, before);
    ASSERT_TRUE(shop.answer());
  }
  EXPECT_EQ(shop.copy.commit, before + 1);
  shop.write("m 20 100000");
  for (shop.run_for(1s); shop.answer(); shop.run_for(1s)) EXPECT_TRUE(shop.copy.is_whole);
  shop.expect_exact_copy();
}

TEST(Feed, HasNoCommitThatACrashOrAFailedUpgradeUndoes) {
  Scribe shop;
  shop.catch_up();
  EXPECT_EQ(shop.write("p undone 1 c o x"), 500);
  shop.run_for(1s);
  EXPECT_FALSE(shop.answer());

  shop.write("p a 1 c");
  shop.write("p b 1 c");  // It waits behind the first, and is replayed.
  EXPECT_EQ(shop.write("p undone 1 c d b c x"), 500);
  shop.write("p c 1 c");
  GuestSpec broken = settings();
  broken.env = {"AT_START=p undone 1 c x"};
  EXPECT_THAT(shop.upgrade(broken), HasSubstr("as it started"));
  for (shop.run_for(1s); shop.answer();) EXPECT_FALSE(shop.copy.keys.contains("undone"));
  shop.expect_exact_copy();
  EXPECT_EQ(shop.copy.commit, 3);
  EXPECT_THAT(shop.copy.causes, ElementsAre("start"));
}

TEST(Feed, ACommitThatHasLeftIsNotUndone) {
  Scribe shop;
  shop.catch_up();
  EXPECT_EQ(shop.write("p a 1 c s x"), 502);
  shop.expect_exact_copy();
  EXPECT_THAT(shop.copy.keys, SizeIs(1));
}

TEST(Feed, ARequestThatHasNotCommittedIsUndoneThoughABatchLeavesMeanwhile) {
  Scribe shop;
  shop.catch_up();
  shop.write("p a 1 c"), shop.write("p b 1 c");
  const InputId request = shop.send({"/", "n p undone 1 c x"});
  shop.run_for(10ms);
  const size_t calls = shop.calls().size();
  shop.answer();
  ASSERT_THAT(shop.calls(), SizeIs(calls + 1));
  shop.run_for(1s);
  EXPECT_EQ(shop.reply_to(request).value().status, 500);
  shop.expect_exact_copy();
  EXPECT_THAT(shop.copy.causes, ElementsAre("start"));
}

TEST(Feed, AGuestThatHasGoneBackUnderItsIdSendsOtherIdsUnderTheSameNumbers) {
  Scribe shop, rival;
  std::array<nlohmann::json, 2> batches;
  for (Scribe* each : {&shop, &rival}) {
    each->catch_up();
    each->write(each == &shop ? "p a 1 c" : "p b 1 c");
    each->run_for(10ms);
    batches.at(each == &shop) = nlohmann::json::parse(each->last_call().request.body);
  }
  EXPECT_EQ(batches[0]["batch"], batches[1]["batch"]);
  EXPECT_EQ(batches[0]["previous"], batches[1]["previous"]);
  EXPECT_NE(batches[0]["id"], batches[1]["id"]);
}

TEST(Feed, GoesOnInAFullStoreAndInAHaltedGuest) {
  GuestSpec spec = settings();
  spec.restart_on_crash = false;
  spec.data_mib = 1;
  Scribe shop(spec);
  shop.catch_up();
  EXPECT_EQ(shop.write("m 100000 100"), 507);
  const std::string digest = shop.digest();
  shop.write("r x");
  shop.catch_up();
  EXPECT_EQ(shop.replica().lifecycle(), Lifecycle::kHalted);
  EXPECT_EQ(shop.copy.digest(), digest);
}

TEST(Feed, AProgramThatFailsToStartSendsNothing) {
  GuestSpec spec = settings();
  spec.env = {"AT_START=p a 1 c s x"};
  Scribe shop(spec);
  shop.run_for(1min);
  EXPECT_THAT(shop.calls(), IsEmpty());
}

TEST(Feed, AReceiverThatIsDownForAnHourLosesNothingAndDelaysNoReply) {
  Scribe shop, plain(settings(""));
  shop.catch_up();
  plain.run_for(shop.now() - plain.now());
  for (int second = 0; second < 3600; ++second) {
    const std::string steps = fmt::format("p k{} 5000 d k{} c", second, second / 2 - 1);
    const VirtualTime asked = shop.now();
    const auto wait_of = [&](Scribe& guest) {
      guest.run_for(asked - guest.now());
      const InputId request = guest.send({"/", steps});
      guest.run_for(100ms);
      return guest.reply_to(request).value().at - asked;
    };
    ASSERT_LE(wait_of(shop), wait_of(plain) + 100us) << second;
    shop.answer(unsent_call("refused"));
    shop.run_for(asked + 1s - shop.now());
  }
  EXPECT_EQ(std::tuple(shop.status().state, shop.status().gaps), std::tuple(kBeginning, 1));
  EXPECT_LT(shop.status().behind_since, settings().born + 1min);
  EXPECT_THAT(shop.log(), HasSubstr("the feed has a gap"));
  shop.expect_exact_copy();
  EXPECT_THAT(shop.copy.causes, ElementsAre("start", "gap"));
}

TEST(Feed, ItsBacklogHasABoundThatGrowsWithTheGuestsMemory) {
  for (const uint32_t memory_mib : {128, 256}) {
    GuestSpec spec = settings();
    spec.memory_mib = memory_mib;
    Scribe shop(spec);
    shop.catch_up();
    for (int mib = 0; mib < 12; ++mib) shop.write("p a 1048576 c");
    shop.snapshot();
    // A checkpoint that copied the backlog would stop all three replicas for 20 ms.
    shop.write("p b 1 c");
    shop.restore();
    EXPECT_LT(shop.deltas().back().core.size() + shop.deltas().back().data.size(), 1 << 20);
    shop.expect_exact_copy();
    EXPECT_EQ(shop.status().gaps, memory_mib == 128 ? 1 : 0);
  }
}

TEST(Feed, ABacklogThatIsNeverEmptyGoesRoundAndLeavesNoBytesBehind) {
  GuestSpec spec = settings();
  spec.memory_mib = 16;
  Scribe shop(spec);
  shop.catch_up();
  for (int round = 0; round < 100; ++round) {
    shop.write(fmt::format("p secret-{} {} c", round % 7, 100'000 + round));
    EXPECT_EQ(shop.write("p undone 100000 c x"), 500);
    if (round > 5) shop.answer();
    if (round % 20 == 0) shop.restore();
  }
  shop.expect_exact_copy();
  EXPECT_THAT(shop.copy.causes, ElementsAre("start"));
  shop.snapshot();
  std::map<PageId, ByteView> pages;
  for (const Delta& delta : shop.deltas()) {
    for (size_t at = 0; at < delta.pages.size(); ++at)
      pages[delta.pages[at]] = ByteView(delta.data).substr(at * kPageSize, kPageSize);
  }
  constexpr PageId kFirstOfBacklog = 13 << 20;
  ASSERT_GT(pages.rbegin()->first, kFirstOfBacklog + 900);
  for (const auto& [page, bytes] : pages)
    ASSERT_TRUE(page < kFirstOfBacklog || bytes.find_first_not_of('\0') == ByteView::npos) << page;
}

TEST(Feed, ACopyUsesOnlyTheBandwidthThatRepliesLeave) {
  GuestSpec spec = settings("");
  spec.bandwidth_mib = 1;
  Scribe shop(spec);
  shop.write("m 6 1000000");
  spec.calls = settings().calls;
  shop.upgrade(spec);
  for (int round = 0; !shop.copy.is_whole; ++round) {
    ASSERT_LT(round, 10'000);
    shop.answer();
    const VirtualTime asked = shop.now();
    ASSERT_LT(shop.ask({"/", ""}).at - asked, 6ms);  // The allowance would take 250 ms.
    shop.run_for(5ms);
  }
  shop.expect_exact_copy();
}

TEST(Feed, AStoreWhoseFileIsDeletedOrDamagedIsAGap) {
  Scribe shop;
  for (const char* steps : {"p a 1 c", "u", "p b 1 c", "p c 1 c u p d 1 c p e 1 c"}) {
    shop.write(steps);
    shop.expect_exact_copy();
  }
  EXPECT_THAT(shop.copy.causes, ElementsAre("start", "gap", "gap"));
  shop.write("w");
  shop.catch_up();
  EXPECT_EQ(shop.status().state, kDamaged);
  EXPECT_FALSE(shop.copy.is_whole);
  shop.write("u p f 1 c");
  shop.run_for(1min);
  shop.expect_exact_copy();
}

// Neither file has had a commit in format 6, so neither has a numbered mark.
TEST(Feed, ASwapOfTwoOldFilesIsAGap) {
  GuestSpec old = settings("");
  old.format = Format::kFifth;
  Scribe shop(old);
  shop.write("p first 1 c a p second 1 c");
  shop.replica().raise_format(Format::kSixth);
  ASSERT_EQ(shop.upgrade(settings()), "");
  shop.expect_exact_copy();
  shop.write("b");
  shop.run_for(1min);
  shop.expect_exact_copy();
  EXPECT_THAT(shop.copy.causes, ElementsAre("start", "gap"));
}

TEST(Feed, CanBeMovedAndRemovedAsItRunsAndItsNumbersNeverGoBack) {
  Scribe shop;
  shop.write("p a 1 c");
  shop.catch_up();
  shop.write("p b 1 c");
  shop.run_for(10ms);
  EXPECT_EQ(shop.upgrade(settings("http://other/")), "");
  shop.expect_exact_copy();
  EXPECT_EQ(shop.last_call().request.target, "http://other/");
  shop.upgrade(settings(""));
  EXPECT_EQ(shop.status().state, kOff);
  shop.write("d a c");
  shop.run_for(1min);
  EXPECT_FALSE(shop.answer());
  shop.upgrade(settings());
  shop.expect_exact_copy();

  GuestSpec next = settings();
  next.env = {"AT_START=p migrated 1 c"};
  EXPECT_EQ(shop.upgrade(next), "");
  shop.expect_exact_copy();
  EXPECT_THAT(shop.copy.causes, ElementsAre("start", "start", "start"));
}

TEST(Feed, AReceiverMayAskForACopyButNotWithoutPause) {
  Scribe shop;
  shop.write("p a 1 c");
  shop.catch_up();
  shop.copy = {};
  shop.write("p b 1 c");
  shop.expect_exact_copy();
  EXPECT_THAT(shop.copy.causes, ElementsAre("start"));

  shop.write("p c 1 c");
  const size_t before = shop.calls().size();
  for (const VirtualTime end = shop.now() + 1min; shop.now() < end; shop.run_for(20ms)) {
    const bool begins = shop.last_call().request.body.find(R"("begins":null)") == ByteView::npos;
    shop.answer(Response{begins ? uint16_t{200} : uint16_t{205}});
  }
  EXPECT_LT(shop.calls().size() - before, 30);
}

TEST(Feed, ARestoredGuestSaysSoAndItsProgramSeesNoOpenBatch) {
  for (const RestoredAs kind : {RestoredAs::kFork, RestoredAs::kMove}) {
    Scribe original;
    original.catch_up();
    original.write("p a 1 c");
    original.run_for(10ms);
    const Bytes backup = original.back_up();
    original.write("p later 1 c");
    original.catch_up();

    GuestSpec spec = settings();
    spec.seed = "0123";
    spec.born += 1h;
    spec.allowed_calls = {"http://reports"};
    spec.archive.value.restored_as = kind;
    Scribe shop(spec, backup);
    shop.copy = original.copy;
    shop.expect_exact_copy();
    EXPECT_THAT(shop.copy.causes,
                ElementsAre("start", kind == RestoredAs::kFork ? "fork" : "restore"));
    EXPECT_EQ(std::tuple(shop.copy.commit, shop.copy.keys.size()), std::tuple(1, 1));
    EXPECT_THAT(shop.log(), Not(HasSubstr("dropped")));
  }
}

TEST(Feed, EachAttemptIsSignedAndAuthorizedByThePresentSecrets) {
  GuestSpec spec = settings();
  constexpr auto kKind = GuestSecret::Kind::kForProgram;
  spec.secrets.value = {{kKind, "feed-signing-key", "whsec_a2V5"},
                        {kKind, "feed-authorization", "Bearer old"}};
  Scribe shop(spec);
  const auto header = [&](const std::string& name) {
    const Bytes all = "\n" + Bytes(shop.last_call().request.headers);
    const size_t start = all.find('\n' + name + ": ") + name.size() + 3;
    return all.substr(start, all.find('\r', start) - start);
  };
  const Bytes id = header("Webhook-Id"), key = header("Idempotency-Key");
  EXPECT_EQ(header("Authorization"), "Bearer old");
  spec.secrets.value[1].value = "Bearer new";
  shop.upgrade(spec);
  shop.answer(Response{401});
  shop.run_for(1s);
  EXPECT_EQ(header("Authorization"), "Bearer new");
  EXPECT_EQ(header("Webhook-Id"), id);
  EXPECT_NE(header("Idempotency-Key"), key);
  const Bytes text =
      fmt::format("{}.{}.{}", id, header("Webhook-Timestamp"), shop.last_call().request.body);
  EXPECT_EQ(header("Webhook-Signature"),
            "v1," + absl::Base64Escape(crypto::hmac(*crypto::find_hash(256), "key", text)));
}

// Two replicas live through the same drawn history, and one is often rebuilt from its snapshot.
TEST(Feed, EveryWholeCopyIsTheStoreAsOfItsCommit) {
  for (uint32_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    GuestSpec spec = settings();
    spec.memory_mib = 16;
    if (seed % 4 == 0) spec.data_mib = 2048;  // It is then on disk.
    std::array<Scribe, 2> shops{Scribe(spec), Scribe(spec)};
    Scribe& shop = shops[0];
    std::vector<std::map<Bytes, size_t>> history(1);  // The values' sizes, after each commit.
    const auto both = [&](const auto& act) { std::ranges::for_each(shops, act); };
    for (int step = 0; step < 200; ++step) {
      const uint32_t kind = random() % 20;
      if (kind < 9) {
        std::map<Bytes, size_t> sizes = history.back();
        const Bytes key = fmt::format("k{}", random() % 40),
                    gone = fmt::format("k{}", random() % 40);
        sizes.erase(gone);
        sizes[key] = random() % ((1 << 20) >> random() % 16);
        const std::string steps = fmt::format("d {} p {} {} c", gone, key, sizes[key]);
        const bool is_undone = kind == 0;
        both([&](Scribe& it) {
          ASSERT_EQ(it.write(is_undone ? steps + " x" : steps), is_undone ? 500 : 200);
        });
        if (!is_undone) history.push_back(std::move(sizes));
      } else if (kind == 9) {
        GuestSpec next = spec;
        next.env = {fmt::format("AT_START={}", random() % 2 ? "p k1 5 c x" : ""),
                    fmt::format("STEP={}", step)};
        both([&](Scribe& it) { it.upgrade(next); });
      } else if (kind == 10) {
        ASSERT_EQ(shop.restore(), shops[1].snapshot());
        ASSERT_TRUE(shops[1].replica().scrub(1));
      } else if (kind < 14) {
        both([&](Scribe& it) { it.answer(Response{.body = "no response"}, kind == 11); });
      } else {
        both([&](Scribe& it) { it.answer(), it.run_for(seed % 2 ? 20ms : 500ms); });
      }
      if (!shop.copy.is_whole) continue;
      std::map<Bytes, size_t> copied;
      for (const auto& [key, value] : shop.copy.keys) copied[key] = value.size();
      ASSERT_EQ(copied, history.at(shop.copy.commit));
    }
    shop.expect_exact_copy();
    EXPECT_EQ(shop.copy.commit + 1, history.size());
    EXPECT_THAT(shop.log(), Not(HasSubstr("cannot be taken back")));
  }
}

}  // namespace
}  // namespace tercet::replica::feeds
