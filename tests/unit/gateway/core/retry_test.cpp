// A client tries again while its first try is still owed a reply.
#include <ranges>

#include <gmock/gmock.h>

#include "common/exchange/problems.h"
#include "gateway/requests/overdue_requests.h"
#include "stage.h"
#include "support/tested_format.h"

namespace tercet::gateway {
namespace {

class Retries : public Stage {
 protected:
  // It is sealed, and then waits for two hosts that stand still for a second.
  const Heard& send_and_stall(const std::string& key, ByteView headers = {},
                              Await await = Await::kReply) {
    call();
    for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(1s);
    const Heard& heard = send(key, await, {}, 0, headers);
    world.scheduler.run_for(300ms);
    return heard;
  }
  uint64_t batches() const { return report().counters.batches; }
};

TEST_F(Retries, OneThatIsTheSameInEveryByteSharesTheReplyAndIsNotLogged) {
  const Heard& original = send_and_stall("key");
  const uint64_t before = batches();
  const Heard& retry = send("key");
  ASSERT_TRUE(is_answered(retry, 5s));
  EXPECT_EQ(retry.verdict, Verdict::kReplied);
  EXPECT_EQ(retry.body, original.body);
  EXPECT_TRUE(retry.replayed);
  EXPECT_FALSE(original.replayed);
  EXPECT_EQ(batches(), before);
}

TEST_F(Retries, OneThatDiffersOnlyInHeadersThatAreNoCredentialsIsNotLoggedEither) {
  const Heard& original = send_and_stall("key", "Host: g1\r\nX-Api-Key: a\r\n");
  const uint64_t before = batches();
  const Heard& retry =
      send("key", Await::kReply, {}, 1, "Host: g2\r\nX-Api-Key: a\r\nX-Request-Id: 2\r\n");
  ASSERT_TRUE(is_answered(retry, 5s));
  EXPECT_EQ(retry.body, original.body);
  EXPECT_EQ(batches(), before);
}

TEST_F(Retries, OneThatAwaitsItsSavingJoinsOnlyAnOriginalThatDoesSoToo) {
  send_and_stall("key", {}, Await::kSaved);
  const uint64_t before = batches();
  const Heard& retry = send("key", Await::kSaved);
  world.scheduler.run_for(50ms);
  EXPECT_EQ(batches(), before);
  const Heard& fetch = send("key");
  ASSERT_TRUE(is_answered(retry, 5s) && is_answered(fetch, 5s));
  EXPECT_EQ(retry.verdict, Verdict::kSaved);
  EXPECT_EQ(fetch.verdict, Verdict::kReplied);
}

TEST_F(Retries, OneWithOtherCredentialsNeverGetsTheOriginalsReply) {
  const Heard& original = send_and_stall("key", "X-Api-Key: a\r\n");
  for (const ByteView headers : {"X-Api-Key: b\r\n", "X-Api-Key: a\r\nCookie: c\r\n", ""}) {
    send("key", Await::kReply, {}, 1, headers);
  }
  ASSERT_TRUE(is_answered(original, 5s) && is_answered(answers.back(), 5s));
  for (const Heard& other : answers | std::views::reverse | std::views::take(3)) {
    EXPECT_THAT(other.body, testing::HasSubstr("used with other credentials or headers, so"));
  }
}

TEST_F(Retries, OneWithoutTheOriginalsSignatureDoesNotJoinIt) {
  const Heard& original = send_and_stall("key", "X-Signature: a\r\n");
  const uint64_t before = batches();
  const Heard& other = send("key");
  ASSERT_TRUE(is_answered(original, 5s) && is_answered(other, 5s));
  EXPECT_GT(batches(), before);
  EXPECT_FALSE(other.replayed);
}

TEST_F(Retries, ARequestThatIsWithdrawnBeforeItsSealingIsNeverDeliveredAndItsRetryIsNew) {
  const Heard& before = send("before", Await::kReply, "1", 1);
  const Heard& withdrawn = send("key", Await::kSaved, "2", 2);
  const Heard& after = send("after", Await::kReply, "3", 3);
  gateway->withdraw({spec.id, {{2, 0}, {3, 1}}});
  EXPECT_EQ(withdrawn.verdict, Verdict::kUnavailable);
  ASSERT_TRUE(is_answered(before) && is_answered(after));
  EXPECT_FALSE(call("key").replayed);
  const Heard& repeat = send("after", Await::kReply, "3");
  ASSERT_TRUE(is_answered(repeat));
  EXPECT_TRUE(repeat.replayed);
  EXPECT_EQ(repeat.body, after.body);
}

TEST_F(Retries, ARequestThatIsWithdrawnAfterItsSealingTakesItsCourse) {
  const Heard& original = send_and_stall("key");
  gateway->withdraw({spec.id, {{0, 0}}});
  ASSERT_TRUE(is_answered(original, 5s));
  EXPECT_EQ(original.verdict, Verdict::kReplied);
}

TEST_F(Retries, OneWithAnotherBodyNeverGetsTheOriginalsReply) {
  const Heard& original = send_and_stall("key");
  const Heard& other = send("key", Await::kReply, "another body");
  ASSERT_TRUE(is_answered(original, 5s) && is_answered(other, 5s));
  EXPECT_NE(other.body, original.body);
}

TEST_F(Retries, RequestsWithNoKeyAreNeverJoined) {
  const Heard& first = send_and_stall("");
  const Heard& second = send("");
  ASSERT_TRUE(is_answered(first, 5s) && is_answered(second, 5s));
  EXPECT_NE(second.body, first.body);
}

bool is_replayed_to_a_retry(const Response& response) {
  bool replayed = false;
  join_retry([](const Answer&) {}, [&](const Answer& answer) { replayed = answer.reply.replayed; })(
      {.verdict = Verdict::kReplied, .reply = {false, response}});
  return replayed;
}

TEST(JoinedRetry, IsMarkedAsAReplayJustWhenTheKeyTableWouldMarkIt) {
  EXPECT_TRUE(is_replayed_to_a_retry({422, problem::kOtherRequest.headers, "the guest's own"}));
  EXPECT_TRUE(is_replayed_to_a_retry(problem::kCrashed));
  EXPECT_FALSE(is_replayed_to_a_retry(problem::kOtherRequest));
}

}  // namespace
}  // namespace tercet::gateway
