#include "gateway/front/sibling_calls.h"

#include <gtest/gtest.h>

#include "common/exchange/problems.h"
#include "common/exchange/siblings.h"
#include "common/model/shard_choice.h"
#include "gateway/front/call_target.h"
#include "sim/fakes/world.h"

namespace tercet::front {
namespace {

class SiblingCallsTest : public testing::Test {
 protected:
  SiblingCallsTest() {
    calls.set_cluster(
        {[this](const std::string&) { return SiblingCalls::Callee{is_listed ? &callee : nullptr}; },
         [this](GuestId, const ClientInput& input, gateway::Await, gateway::Respond respond,
                Arrival) {
           keys.emplace_back(input.key);
           made_at = input.made_at;
           sent_headers = input.request.headers;
           respond_to_last = std::move(respond);
         }});
  }
  ~SiblingCallsTest() override { process.loop.stop(); }

  void place(Duration timeout = 10s) {
    calls.place(shop, "books",
                {timeout, {"POST", "http://books.tercet", headers}, stamped({1, 2}, stamp)},
                {[this](const Response& response) {
                   result = {response.status, Bytes(response.headers), Bytes(response.body)};
                 },
                 [this](size_t, Task task) { read_on = std::move(task); }, inherited});
    pass(1ms);
  }
  void pass(Duration span) {
    world.scheduler.run_until([] { return false; }, span);
  }
  void answer(const gateway::Answer& answer) {
    std::exchange(respond_to_last, nullptr)(answer);
    pass(500ms);
  }
  void reply(const Response& response) {
    answer({.verdict = gateway::Verdict::kReplied, .reply = {.response = response}});
  }

  sim::World world{1};
  sim::Process process{world, "gateway"};
  RunningClock clock{process.loop};
  CallTurns turns{process.loop, 900, [] { return true; }};
  SiblingCalls calls{process.loop, clock, turns};
  GuestSpec shop{.name = "shop", .tenant = "ann"};
  GuestSpec callee{.tenant = "ann"};
  Bytes headers;  // Of the next call.
  Stamp stamp = 1234;
  std::vector<Bytes> keys;
  Bytes sent_headers;
  std::optional<WallTime> made_at;
  gateway::Respond respond_to_last;
  Task read_on;
  std::optional<VirtualTime> inherited;
  bool is_listed = true;
  std::optional<http::OwnedResponse> result;
};

TEST_F(SiblingCallsTest, ARedirectToTheCalleesOwnOriginLeadsBackToIt) {
  for (const auto& [given, wanted] : {std::pair{"http://books/a?b", "http://books.tercet/a?b"},
                                      {"http://books.2/a", "http://books.tercet/a"},
                                      {"http://books.test/a", "http://books.test/a"},
                                      {"/a", "/a"}}) {
    place();
    reply({303, fmt::format("Location: {}\r\n", given)});
    EXPECT_EQ(std::exchange(result, {}).value().headers, fmt::format("Location: {}\r\n", wanted));
  }
}

TEST_F(SiblingCallsTest, ARefusalIsTheResultOnlyIfNoOtherSendingCanHaveArrived) {
  place();
  answer({.verdict = gateway::Verdict::kUnavailable});
  reply(problem::kHalted);
  EXPECT_EQ(std::exchange(result, {}).value().status, 503);

  place();
  answer({.verdict = gateway::Verdict::kUnknown});
  answer({.verdict = gateway::Verdict::kUnavailable});
  reply(problem::kHalted);
  EXPECT_FALSE(result);
  reply({402});
  EXPECT_FALSE(result);
  answer({.verdict = gateway::Verdict::kReplied, .reply = {.replayed = true, .response = {402}}});
  EXPECT_EQ(result.value().status, 402);
  EXPECT_EQ(std::ranges::count(keys, keys[0]), 7);
  EXPECT_EQ(stamp_of(keys[0]), 1234);
}

TEST_F(SiblingCallsTest, NoRefusalOfARepeatIsBelievedWhateverItsWords) {
  inherited.emplace();
  for (const uint16_t status : {400, 401, 410, 413, 423, 503}) {
    place();
    while (!result) reply({status, "", "words that no list has"});
    EXPECT_EQ(std::exchange(result, {}).value().status, 0) << status;
  }
}

TEST_F(SiblingCallsTest, ARepeatUnderTheGuestsOwnKeyIsDatedWithinOneEpochToo) {
  callee.format = Format::kSixth;
  headers = "Idempotency-Key: own\r\n";
  place();
  EXPECT_FALSE(made_at);
  answer({.verdict = gateway::Verdict::kUnknown});
  EXPECT_EQ(made_at, WallTime(1234ms));
}

TEST_F(SiblingCallsTest, AWebhooksLaterAttemptIsARepeatOfItsFirst) {
  callee.format = Format::kSixth;
  headers = "Idempotency-Key: own\r\ntercet-first-sent: 1000\r\n";
  place();
  EXPECT_EQ(made_at, WallTime(1s));
  EXPECT_EQ(sent_headers.find("first-sent"), Bytes::npos);
  reply(problem::kKeyTooOld);
  EXPECT_EQ(result.value().status, 0);
}

TEST_F(SiblingCallsTest, AWebhookGoesToANewDeploymentThatCannotHaveHadIt) {
  callee.format = Format::kSixth;
  headers = "Idempotency-Key: own\r\ntercet-first-sent: 1000\r\n";
  callee.born = process.loop.wall_time() - callee.key_lifetime;
  place();
  reply(problem::kOlderThanGuest);
  EXPECT_EQ(std::exchange(result, {}).value().status, 0);

  callee.born = process.loop.wall_time();
  place();
  reply(problem::kOlderThanGuest);
  ASSERT_FALSE(result);
  EXPECT_GE(made_at.value(), callee.born);
  reply({200});
  EXPECT_EQ(result.value().status, 200);
}

TEST_F(SiblingCallsTest, AShardIsCalledOnlyByItsOwnServiceUntilItIsOpened) {
  callee.name = "books";
  callee.shard = {Shard{"service", 0, 2, "salt"}};
  callee.caller_token_hash = token_hash_until_opened(*callee.shard.value);
  place(1s);
  pass(2s);
  EXPECT_TRUE(keys.empty());
  EXPECT_EQ(result.value().headers, "Tercet-Not-Sent: true\r\n");

  shop.shard = {Shard{"service", 1, 2, "salt"}};
  place();
  EXPECT_EQ(keys.size(), 1u);
  reply({200});

  shop.shard = {Shard{"another", 1, 2, "pepper"}};
  place();
  EXPECT_EQ(keys.size(), 1u);
  callee.caller_token_hash = kClosedToCallers;
  pass(1s);
  EXPECT_EQ(keys.size(), 2u);
}

TEST_F(SiblingCallsTest, ACalleeOfFormat5GetsNoRepeatBeyondItsKeysLifetime) {
  callee.format = Format::kFifth;
  callee.key_lifetime = 30s;
  headers = "Idempotency-Key: own\r\n";
  inherited.emplace();
  stamp = (process.loop.wall_time() - 20s).time_since_epoch() / 1ms;
  place(60s);
  ASSERT_EQ(keys.size(), 1u);
  process.loop.pause_for(10s);
  answer({.verdict = gateway::Verdict::kUnknown});
  pass(11s);
  EXPECT_EQ(keys.size(), 1u);
  EXPECT_TRUE(result.value().body.starts_with("the outcome is unknown"));
}

TEST_F(SiblingCallsTest, AReplayedReplyIsTheResultEvenIfItPassesOnOneOfTercetsErrors) {
  for (const Response& passed_on : {problem::kHalted, problem::kKeyTooOld}) {
    place();
    answer({.verdict = gateway::Verdict::kUnknown});
    answer({.verdict = gateway::Verdict::kReplied,
            .reply = {.replayed = true, .response = passed_on}});
    ASSERT_TRUE(result);
    EXPECT_EQ(std::exchange(result, {}).value().status, passed_on.status);
  }
}

TEST_F(SiblingCallsTest, ATimeoutSaysThatNothingWasDoneOnlyIfThatIsKnown) {
  place(20ms);
  answer({.verdict = gateway::Verdict::kRateLimited, .reason = "too fast"});
  EXPECT_EQ(result.value().body, "the call was not carried out: too fast");
  EXPECT_EQ(result.value().headers, "Tercet-Not-Sent: true\r\n");
  place(20ms);
  answer({.verdict = gateway::Verdict::kUnknown});
  EXPECT_EQ(result.value().body, "no response in time");
  EXPECT_EQ(result.value().headers, "");
}

TEST_F(SiblingCallsTest, AReplyIsTakenNoSoonerThanItWouldLeaveForAClient) {
  place();
  answer({.verdict = gateway::Verdict::kReplied,
          .reply = {.response = {200}},
          .leave_at = process.loop.now() + 502ms});
  EXPECT_FALSE(result);
  pass(4ms);
  EXPECT_TRUE(result);
}

TEST_F(SiblingCallsTest, ALargeReplyThatFindsNoRoomIsAskedForAgain) {
  const Bytes large(kMaxBody, 'x');
  place();
  reply({200, "", large});
  ASSERT_FALSE(result || respond_to_last);
  read_on();
  pass(1ms);
  reply({200, "", large});
  EXPECT_EQ(result.value().body, large);
}

TEST_F(SiblingCallsTest, AReplyThatCameInTimeDoesNotTimeOutWhileItAwaitsRoom) {
  const Bytes large(kMaxBody, 'x');
  place(1s);
  reply({200, "", large});
  pass(20s);
  ASSERT_FALSE(result);
  read_on();
  pass(1ms);
  reply({200, "", large});
  EXPECT_EQ(result.value().status, 200);
}

TEST_F(SiblingCallsTest, ACallKeepsItsPlaceWhileItsGuestHasNoRoomForResults) {
  CallTurns one(process.loop, 1, [] { return true; });
  gateway::CallRecord record(Epoch{1});
  ASSERT_TRUE(one.take({1}));
  record.room().occupy(1, 100 << 20);
  one.end_with_result({1}, &record);
  EXPECT_FALSE(one.take({1}));
  record.room().release(1);
  EXPECT_TRUE(one.take({1}));
}

TEST(CallTarget, IsPrivateOrASiblingOnlyIfARuleNamesIt) {
  GuestSpec spec{
      .format = Format::kFourth,
      .allowed_calls = {"http://*", "http://bank.test", "http://own.test", "http://books.tercet"}};
  spec.calls.value.public_only = {"http://own.test"};
  const auto target = [&](ByteView url) {
    return target_of(spec, AllowedOrigins(spec), {"GET", url});
  };
  EXPECT_FALSE(target("http://bank.test/").value().path.is_public_only);
  EXPECT_TRUE(target("http://own.test/").value().path.is_public_only);
  EXPECT_TRUE(target("http://shop.test/").value().path.is_public_only);
  EXPECT_EQ(target("http://SHOP.test:080/Hook").value().url, "http://shop.test/Hook");
  EXPECT_EQ(target("http://Books.tercet:80/").value().sibling, "books");
  EXPECT_FALSE(target("http://vault.tercet/"));
  EXPECT_FALSE(target("http://books.tercet:080/")) << "its replicas have not stamped its key";
}

TEST_F(SiblingCallsTest, AnInheritedCallAwaitsItsCalleesRestore) {
  shop.archive.value.restored_as = RestoredAs::kContinuation;
  inherited.emplace();
  is_listed = false;
  place();
  pass(5s);
  is_listed = true;
  pass(1s);
  ASSERT_EQ(keys.size(), 1u);
  reply({200});
  EXPECT_EQ(result.value().status, 200);
}

TEST_F(SiblingCallsTest, AnInheritedCallIsDatedSoThatANewerNamesakeRefusesIt) {
  inherited.emplace();
  place();
  EXPECT_NE(made_at.value(), WallTime{});
}

TEST_F(SiblingCallsTest, ARepeatGoesToItsCalleesContinuationAndNotToANamesakes) {
  for (const uint64_t continued : {1, 2}) {
    callee = {.id = {1}, .tenant = "ann"};
    keys.clear();
    place();
    callee.id = {3};
    callee.archive.value = {
        .succession = {continued}, .generation = 1, .restored_as = RestoredAs::kContinuation};
    answer({.verdict = gateway::Verdict::kUnknown});
    ASSERT_EQ(keys.size(), continued == 1 ? 2u : 1u);
    if (continued == 1) reply({200});
    EXPECT_EQ(result.value().status, continued == 1 ? 200 : 0);
  }
}

TEST_F(SiblingCallsTest, AResultThatIsPassedOnFreesNoKey) {
  place();
  reply({429,
         "Cache-Control: no-cache, no-store\r\nRetry-After: 1\r\nTercet-Nothing-Done: true\r\n"});
  EXPECT_EQ(result.value().headers, "Cache-Control: no-cache, no-store\r\nRetry-After: 1\r\n");
}

TEST_F(SiblingCallsTest, TheCalleesDeclineOfARepeatStandsOnceNoEarlierSendingCanArrive) {
  const Response decline{402, "Tercet-Nothing-Done: true\r\n"};
  callee.format = Format::kFifth;
  inherited.emplace();
  place();
  reply(decline);
  EXPECT_FALSE(result || respond_to_last);
  pass(kLongestWayToASibling + 10ms);
  reply(decline);
  EXPECT_EQ(result.value().status, 402);
}

TEST_F(SiblingCallsTest, ACallWhoseReplyIsForgottenGivesItsRoomBackAtOnce) {
  const Bytes large(kMaxBody, 'x');
  place();
  reply({200, "", large});
  read_on();
  pass(1ms);
  reply(problem::kKeyTooOld);
  EXPECT_TRUE(result.value().body.starts_with("the outcome is unknown"));
}

}  // namespace
}  // namespace tercet::front
