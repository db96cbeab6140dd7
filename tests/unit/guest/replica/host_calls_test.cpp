#include "common/base/codec.h"
#include "guest/process/message_rules.h"
#include "guest/work/open_calls.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using guest::MessageVerdict;
using testing::EndsWith;
using testing::HasSubstr;
using testing::SizeIs;

MessageVerdict verdict_of(Driver& driver, const Sent& request) {
  return static_cast<MessageVerdict>(driver.ask(request).number());
}

TEST(Replies, CarryTheGuestsStatusAndHeaders) {
  const Received reply = Driver("puppet").ask({"/headers/418", "X-Tea: green\r\nX-Milk:\r\n"});
  EXPECT_EQ(reply.status, 418);
  EXPECT_EQ(reply.headers, "X-Tea: green\r\nX-Milk:\r\n");
}

TEST(Replies, CannotBreakOrReframeTheMessage) {
  using namespace std::string_literals;
  Driver driver("puppet");
  for (const std::string& headers :
       {"A: b"s, "A: b\n"s, "A: b\r\n\r\nHTTP/1.1 200 OK\r\n"s, "A: b\rC: d\r\n"s,
        "A: b\nC: d\r\n"s, "A: b\r\n folded\r\n"s, "A b: c\r\n"s, ": c\r\n"s, "A: \0\r\n"s,
        "content-LENGTH: 0\r\n"s, "Transfer-Encoding: chunked\r\n"s, "Connection: close\r\n"s}) {
    EXPECT_EQ(verdict_of(driver, {"/headers/200", headers}), MessageVerdict::kBadHeaders)
        << headers;
  }
  for (const char* target : {"/headers/101", "/headers/600", "/headers/65736", "/headers/-1"}) {
    EXPECT_EQ(verdict_of(driver, {target}), MessageVerdict::kBadStatus) << target;
  }
  EXPECT_EQ(guest::check_reply(204, "", "body"), MessageVerdict::kBadStatus);
}

TEST(Replies, AreLimitedInRate) {
  Driver driver("puppet");
  const InputId first = driver.send({"/large/1048576"});
  const Received next = driver.ask({"/count"});
  EXPECT_THAT(driver.reply_to(first).value().body, SizeIs(kMaxBody));
  EXPECT_GT(next.at - driver.reply_to(first)->at, 16ms);
}

TEST(Replies, GoOnlyToAnOpenRequest) {
  Driver driver("puppet");
  driver.ask({"/count"});
  EXPECT_EQ(verdict_of(driver, {"/reply-to/1"}), MessageVerdict::kUnknownRequest);
  EXPECT_EQ(verdict_of(driver, {"/reply-to/99"}), MessageVerdict::kUnknownRequest);
}

TEST(Requests, AreNumberedWithoutRegardToTheLog) {
  Driver driver("puppet");
  driver.deliver(CallResult{.call = 7});
  EXPECT_EQ(driver.ask({"/id"}).number(), 1);
  EXPECT_EQ(driver.ask({"/id"}).number(), 2);
}

TEST(Requests, LeftUnansweredInTooGreatANumberAreGivenUpOldestFirst) {
  Driver driver("puppet");
  const size_t most = OpenCalls::limits_of(usual_spec()).requests;
  const InputId oldest = driver.send({"/hold"});
  for (size_t i = 1; i < most; ++i) driver.send({"/hold"});
  driver.run_for(1s);
  EXPECT_FALSE(driver.reply_to(oldest));
  EXPECT_EQ(driver.ask({"/release"}).number(), most - 1);
  EXPECT_EQ(driver.reply_to(oldest).value().status, 502);
}

TEST(Requests, InAMalformedBatchAreDroppedFromTheDamageOn) {
  Driver driver("puppet");
  driver.replica().deliver(0, {}, SharedBytes(encode(Sent{"/count"}.input()) + "\x07junk"));
  EXPECT_EQ(driver.ask({"/count"}).number(), 2);
  EXPECT_EQ(driver.replica().backlog(), 0);
}

TEST(Calls, StandUntilTheirFirstResultWhichAloneIsDelivered) {
  Driver driver("puppet");
  EXPECT_EQ(driver.ask({"/call", "https://issuer.test/ask"}).number(), 1);
  driver.restore();
  const std::vector<Output> calls = driver.outputs_of(OutputKind::kCall);
  ASSERT_THAT(calls, SizeIs(1));
  EXPECT_EQ(decode<Call>(calls[0].payload)->request.target, "https://issuer.test/ask");
  EXPECT_EQ(driver.replica().open_outputs(), calls);

  driver.deliver(CallResult{2, {200, "", "never asked"}});
  driver.deliver(CallResult{1, {201, "", "first"}});
  driver.deliver(CallResult{1, {200, "", "second"}});
  driver.run_for(1s);
  EXPECT_EQ(driver.log(), "call 1: 201 first\n");
  EXPECT_EQ(driver.replica().open_outputs(), driver.outputs_of(OutputKind::kLog));
}

TEST(Calls, AreCheckedAndLimited) {
  GuestSpec spec = usual_spec();
  spec.calls.value.open_calls = 1024;
  Driver driver("puppet", spec);
  for (const char* url : {"", "file:///etc/passwd", "http://a/ HTTP/1.1\r\nX: y"}) {
    EXPECT_EQ(verdict_of(driver, {"/call", url}), MessageVerdict::kBadCall) << url;
  }
  EXPECT_EQ(verdict_of(driver, {.target = "/call", .body = "http://a/", .headers = "Host: b\r\n"}),
            MessageVerdict::kBadHeaders);
  EXPECT_EQ(verdict_of(driver, {"/call/1100", "http://a/"}), MessageVerdict::kTooManyCalls);
  EXPECT_THAT(driver.outputs_of(OutputKind::kCall), SizeIs(1024));
}

TEST(Calls, ByDefaultReachFiftyThousandOrWhatTheGuestsMemoryAllows) {
  for (const auto& [memory_mib, most] : {std::pair(128, 50'000), {4, 2048}}) {
    GuestSpec spec = usual_spec();
    spec.format = Format::kFourth;
    spec.memory_mib = memory_mib;
    Driver driver("puppet", spec);
    driver.send({"/call/60000", "http://a/"});
    driver.run_for(10s);
    EXPECT_EQ(driver.outputs_of(OutputKind::kCall).size(), most);
  }
}

TEST(Calls, AFewCostLittleTimeAndManyComeAtTenThousandASecond) {
  Driver driver("puppet");
  driver.ask({"/call/250", "http://a/"});
  const std::vector<Output> calls = driver.outputs_of(OutputKind::kCall);
  ASSERT_THAT(calls, SizeIs(250));
  EXPECT_LT(calls[50].at - calls[0].at, 1ms);
  EXPECT_GE(calls[249].at - calls[149].at, 10ms);
}

TEST(Calls, MayHaveOneKeyOfTheGuestsChoosing) {
  Driver driver("puppet");
  const auto call_with = [&](const char* headers) {
    return verdict_of(driver, {.target = "/call", .body = "http://a/", .headers = headers});
  };
  EXPECT_EQ(call_with("Idempotency-Key: a\r\nidempotency-KEY: a\r\n"), MessageVerdict::kBadHeaders);
  EXPECT_EQ(call_with("Idempotency-Key: \t\r\n"), MessageVerdict::kBadHeaders);
  call_with("Idempotency-Key: order-17\r\n");
  EXPECT_THAT(driver.outputs_of(OutputKind::kCall), SizeIs(1));
  EXPECT_EQ(guest::check_reply(200, "Idempotency-Key: a\r\n", ""), MessageVerdict::kBadHeaders);
}

TEST(Calls, DoNotStandOnceTheirResultsWaitForABusyGuest) {
  Driver driver("puppet");
  driver.ask({"/call/2", "http://a/"});
  driver.send({"/sleep/900000000"});
  driver.deliver(CallResult{1, {200}});
  driver.run_for(1ms);
  driver.restore();
  ASSERT_THAT(driver.replica().open_outputs(), SizeIs(1));
  EXPECT_EQ(driver.replica().open_outputs()[0].id, 2u);
}

TEST(Log, DropsAFloodAndSaysSo) {
  Driver driver("puppet");
  const VirtualTime end = driver.ask({"/print/1000", std::string(999, 'x')}).at;
  EXPECT_NEAR(std::ranges::count(driver.log(), 'x'), (64 << 10) + end.time_since_epoch() / 4us,
              2000);
  driver.run_for(1s);
  driver.ask({"/print/1", "calm"});
  EXPECT_THAT(driver.log(), EndsWith("[tercet: log output dropped]\ncalm\n"));
}

TEST(Randomness, FollowsTheSeedAndDoesNotRepeat) {
  GuestSpec other = usual_spec();
  other.seed = "07e4";
  Driver driver("puppet");
  const int64_t first = driver.ask({"/random"}).number();
  driver.restore();
  EXPECT_NE(driver.ask({"/random"}).number(), first);
  EXPECT_EQ(Driver("puppet").ask({"/random"}).number(), first);
  EXPECT_NE(Driver("puppet", other).ask({"/random"}).number(), first);
}

TEST(Sandbox, HasNoFilesAndAFixedLimitOnMemory) {
  GuestSpec spec = usual_spec();
  spec.memory_mib = 4;
  Driver driver("puppet", spec);
  EXPECT_EQ(driver.ask({"/open"}).number(), 0);
  EXPECT_EQ(driver.ask({"/allocate/2000000"}).number(), 1);
  EXPECT_EQ(driver.ask({"/allocate/2000000"}).number(), 0);
}

TEST(Halt, IsReportedOnceWithItsReason) {
  for (const auto& [target, reason] : {std::pair{"/trap", "trapped: unreachable"},
                                       {"/exit/3", "exited with status 3"},
                                       {"/stray", "gave reply a pointer outside its memory"}}) {
    Driver driver("puppet");
    EXPECT_EQ(driver.ask({target, "after a call"}).status, 502);
    driver.restore();
    driver.run_for(1s);
    const std::vector<Output> halts = driver.outputs_of(OutputKind::kHalt);
    ASSERT_THAT(halts, SizeIs(1));
    EXPECT_THAT(halts[0].payload.view(), HasSubstr(reason));
    EXPECT_EQ(driver.replica().open_outputs().back(), halts[0]);
    EXPECT_EQ(driver.replica().next_activity(), std::nullopt);
  }
}

TEST(Halt, LeavesNoRequestUnansweredAndKeepsTheKeys) {
  Driver driver("puppet");
  driver.ask({"/count", "", "before"});
  const InputId held = driver.send({"/hold", "", "held"});
  const InputId repeat = driver.send({"/hold", "", "held"});
  driver.send({"/trap", "after a call"});
  const Received late = driver.ask_and_dismiss({"/count", "", "after"});
  EXPECT_EQ(late.status, 503);
  EXPECT_EQ(late.headers, "Content-Type: application/problem+json\r\n");
  EXPECT_EQ(driver.reply_to(held).value().status, 502);
  EXPECT_EQ(driver.reply_to(repeat).value().status, 502);
  EXPECT_EQ(driver.ask({"/count", "", "before"}).body, "1");
}

}  // namespace
}  // namespace tercet::replica
