#include "common/base/codec.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;
using testing::SizeIs;

TEST(Probe, TellsWhenItTookTheRequestHoweverLongItThenWorks) {
  Driver driver("probe", usual_spec({"WORK=8000000"}));
  driver.run_for(1s);
  const Received reply = driver.ask({"/anything"});
  EXPECT_THAT(reply.body, MatchesRegex(R"(\{"seq":1,"now_ns":10000[0-9]{5}\})"));
  EXPECT_GT(reply.at, VirtualTime(1s + 8ms));
}

TEST(Probe, TimesItsOwnCalls) {
  Driver driver("probe", usual_spec({"CALL_URL=http://issuer.test/"}));
  driver.run_for(1s);
  const InputId first = driver.send({"/"});
  const InputId second = driver.send({"/"});
  driver.run_for(35ms);
  driver.deliver(CallResult{2, {204}});
  driver.run_for(1ms);
  EXPECT_FALSE(driver.reply_to(first));
  EXPECT_THAT(driver.reply_to(second).value().body,
              MatchesRegex(R"(\{"seq":2,.*,"call_ns":34[0-9]{6},"call_status":204\})"));
}

TEST(Checkout, ApprovesWhatTheIssuerDoes) {
  Driver driver("checkout", usual_spec({"ISSUER_URL=http://issuer.test/ask"}));
  std::vector<InputId> charges;
  for (const int amount : {100, 20, 3}) {
    charges.push_back(driver.send({"/charge", fmt::format(R"({{"card":1,"amount":{}}})", amount)}));
  }
  EXPECT_EQ(driver.ask({"/charge", "{}"}).status, 400);
  EXPECT_THAT(driver.outputs_of(OutputKind::kCall), SizeIs(3));
  driver.deliver(CallResult{2, {200}});
  driver.deliver(CallResult{3, {0, "", "timed out"}});
  driver.deliver(CallResult{1, {402}});
  EXPECT_EQ(driver.ask({"/approved", "", "", "GET"}).body, R"({"approved":20})");
  EXPECT_EQ(driver.reply_to(charges[0]).value().status, 402);
  EXPECT_EQ(driver.reply_to(charges[1]).value().body,
            R"({"outcome":"approved","issuer_status":200})");
  EXPECT_EQ(driver.reply_to(charges[2]).value().status, 502);
}

TEST(Checkout, RetriesAChargeWithTheSameKeyAndGivesTheNextAnother) {
  Driver driver("checkout", usual_spec({"ISSUER_URL=http://issuer.test/ask", "ATTEMPTS=2"}));
  const InputId first = driver.send({"/charge", R"({"card":1,"amount":5})"});
  driver.deliver(CallResult{1, {0, "", "timed out"}});
  driver.deliver(CallResult{2, {200}});
  const InputId second = driver.send({"/charge", R"({"card":1,"amount":5})"});
  driver.deliver(CallResult{3, {0, "", "timed out"}});
  driver.deliver(CallResult{4, {409}});
  driver.run_for(1s);
  EXPECT_EQ(driver.reply_to(first).value().status, 200);
  EXPECT_EQ(driver.reply_to(second).value().status, 502);

  const std::vector<Output> calls = driver.outputs_of(OutputKind::kCall);
  ASSERT_THAT(calls, SizeIs(4));
  EXPECT_THAT(calls[0].payload.view(), testing::HasSubstr("Idempotency-Key"));
  const auto request = [&](size_t call) {
    return encode(decode<Call>(calls[call].payload)->request);
  };
  EXPECT_EQ(request(0), request(1));
  EXPECT_NE(request(1), request(2));
}

TEST(Checkout, DoesNotDeclineACardForARefusalOfALaterAttempt) {
  for (const uint16_t status : {408, 409, 425, 429}) {
    Driver driver("checkout", usual_spec({"ISSUER_URL=http://issuer.test/ask", "ATTEMPTS=2"}));
    const InputId charge = driver.send({"/charge", R"({"card":1,"amount":5})"});
    driver.deliver(CallResult{1, {0, "", "timed out"}});
    driver.deliver(CallResult{2, {status}});
    driver.run_for(1s);
    EXPECT_EQ(driver.reply_to(charge).value().status, 502) << status;
  }
}

TEST(HelloInC, ReadsAHeaderAndLogs) {
  Driver driver("hello");
  EXPECT_EQ(driver.ask({.target = "/a", .headers = "X-Names: no\r\nx-name:  Ada\r\n"}).body,
            "Hello, Ada.\n");
  EXPECT_EQ(driver.ask({"/b"}).body, "Hello, stranger.\n");
  EXPECT_EQ(driver.log(), "POST /a\nPOST /b\n");
}

TEST(MailboxInCpp, RepliesLaterOrOnATimer) {
  Driver driver("mailbox");
  const InputId lucky = driver.send({"/a", "", "", "GET"});
  const InputId unlucky = driver.send({"/b", "", "", "GET"});
  driver.run_for(500ms);
  driver.ask({"/a", "first"});
  driver.ask({"/a", "second"});
  EXPECT_EQ(driver.reply_to(lucky).value().body, "first");
  EXPECT_EQ(driver.ask({"/a", "", "", "GET"}).body, "second");
  EXPECT_FALSE(driver.reply_to(unlucky));
  driver.run_for(500ms);
  EXPECT_EQ(driver.reply_to(unlucky).value().status, 204);
}

TEST(RatesInRust, CallsOutAndKeepsTheAnswerForAMinute) {
  Driver driver("rates", usual_spec({"SOURCE=http://rates.test"}));
  const InputId first = driver.send({"/eur"});
  driver.run_for(10ms);
  const std::vector<Output> calls = driver.outputs_of(OutputKind::kCall);
  ASSERT_THAT(calls, SizeIs(1));
  EXPECT_EQ(decode<Call>(calls[0].payload)->request.target, "http://rates.test/eur");
  driver.deliver(CallResult{1, {200, "", "1.08"}});
  EXPECT_EQ(driver.ask({"/eur"}).body, "1.08");
  EXPECT_EQ(driver.reply_to(first).value().headers, "Content-Type: text/plain\r\n");

  driver.run_for(1min);
  const InputId stale = driver.send({"/eur"});
  driver.deliver(CallResult{2, {0, "", "timed out"}});
  driver.run_for(10ms);
  EXPECT_EQ(driver.reply_to(stale).value().body, "timed out");
}

TEST(RatesInRust, LogsItsPanic) {
  Driver driver("rates");
  EXPECT_EQ(driver.ask_and_dismiss({"/eur"}).status, 503);
  EXPECT_THAT(driver.log(), HasSubstr("deploy with --env SOURCE=URL"));
}

}  // namespace
}  // namespace tercet::replica
