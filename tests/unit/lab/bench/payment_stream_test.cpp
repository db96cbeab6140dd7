#include "lab/bench/payment_stream.h"

#include <gtest/gtest.h>

#include "support/loop_test.h"
#include "unit/lab/bench/fake_gateway.h"

namespace tercet::bench {
namespace {

class Bench : public testing::Test {
 protected:
  Counts load(FakeGateway& gateway, const std::string& first_origin) {
    run_.start = run_.measured_from = loop_.now();
    run_.end = RealTime::max();
    options_.caller.accept_refusal = run_.overload;
    gateways_.set({gateway.origin()});
    PaymentStream stream(
        loop_, run_, gateways_, bodies_, options_,
        {first_origin + "/g/shop", PaymentsModel(PaymentsModel::Settings{}), {5000, 5000}, 1});
    // About 700 requests. A load with no end would bury a gateway that is short of CPU. The stream
    // begins with its first timer, however late that is, so the end is counted from there.
    const auto begun = loop_.make_timer([&] { run_.end = loop_.now() + 140ms; });
    begun->set(loop_.now());
    EXPECT_TRUE(loop_.run_until([&] { return gateway.requests() >= 600; }, 30s));

    std::optional<LoadStream::Outcome> outcome;
    stream.finish([&](LoadStream::Outcome finished) { outcome = std::move(finished); });
    EXPECT_TRUE(loop_.run_until([&] { return outcome.has_value(); }, 60s));
    latency_ = outcome.value().figures.latency;
    return outcome.value().figures.counts;
  }

  Counts load(Defect defect) {
    FakeGateway gateway(loop_, defect);
    return load(gateway, gateway.origin());
  }

  static void expect_all_right(const Counts& counts) {
    EXPECT_EQ(counts.wrong + counts.lost + counts.doubled + counts.unverified, 0);
    EXPECT_EQ(counts.verified + counts.refused, counts.sent + 1);
  }

  load::Histogram latency_;  // Of the last load.
  net::EventLoop loop_;
  bench::BenchRun run_;
  load::Gateways gateways_;
  Bodies bodies_{BodyProfile::kWide, 1};
  PaymentOptions options_{.duplicates = 0.2, .asynchronous = 0.1, .repeat_within = 10ms};
};

TEST_F(Bench, AcceptsARightGuest) {
  const Counts counts = load(Defect::kNone);
  expect_all_right(counts);
  EXPECT_GT(counts.duplicates, 0);
  EXPECT_GT(counts.acknowledged, 0);
}

TEST_F(Bench, CountsTheWaitOfRequestsThatAreGathered) {
  run_.gather = 40ms;
  expect_all_right(load(Defect::kNone));
  EXPECT_GT(latency_.quantile(0.75), 15ms);
}

TEST_F(Bench, RepeatsWithTheSameKeyWhenTheOutcomeIsUnknown) {
  const Counts counts = load(Defect::kLosesReplies);
  expect_all_right(counts);
  EXPECT_GT(counts.retries, 0);
}

TEST_F(Bench, TriesAgainAfterARefusal) {
  const Counts counts = load(Defect::kRefuses);
  expect_all_right(counts);
  EXPECT_EQ(counts.refused, 0);
}

TEST_F(Bench, CountsRefusalsWhenOverloading) {
  run_.overload = true;
  const Counts counts = load(Defect::kRefuses);
  expect_all_right(counts);
  EXPECT_GT(counts.refused, 0);
}

TEST_F(Bench, FindsAGuestWhoseGatewayIsDead) {
  FakeGateway gateway(loop_, Defect::kNone);
  expect_all_right(load(gateway, std::string("http://") + test::kClosedPort));
}

TEST_F(Bench, FollowsARedirect) {
  FakeGateway gateway(loop_, Defect::kNone);
  const auto other = http::Server::listen(loop_, "127.0.0.1:0", {}, [&](auto& request, auto reply) {
    reply.send({307, fmt::format("Location: {}{}\r\n", gateway.origin(), request.target)});
  });
  expect_all_right(load(gateway, "http://" + other.value()->address()));
}

TEST_F(Bench, CatchesAWrongReply) { EXPECT_GT(load(Defect::kWrongBalance).wrong, 0); }

TEST_F(Bench, CatchesAnAnsweredInputThatIsLost) {
  EXPECT_GT(load(Defect::kForgetsAnsweredInput).lost, 0);
}

TEST_F(Bench, CatchesAnAcknowledgedInputThatIsLost) {
  options_.duplicates = 0;
  EXPECT_GT(load(Defect::kForgetsAcknowledgedInput).lost, 0);
}

TEST_F(Bench, CatchesARequestThatIsNeverAnswered) {
  options_.caller.patience = 200ms;
  EXPECT_GT(load(Defect::kNeverAnswers).lost, 0);
}

TEST_F(Bench, ChecksTheRepliesThatFollowARequestWhoseClientGaveUp) {
  options_.caller.patience = FakeGateway::kLateness;
  options_.caller.try_timeout = 30s;
  const Counts counts = load(Defect::kAnswersTooLate);
  EXPECT_GT(counts.lost, 0);
  EXPECT_EQ(counts.timed_out, counts.lost);
  EXPECT_EQ(counts.wrong + counts.doubled + counts.unsettled + counts.unverified, 0);
  EXPECT_EQ(counts.verified, counts.sent + 1);
}

TEST_F(Bench, CatchesAReplyThatIsDroppedTooSoon) {
  EXPECT_GT(load(Defect::kDropsReplies).wrong, 0);
}

TEST_F(Bench, CountsARepeatThatComesAfterTheLimitOfKeysAsTooLateAndNotAsWrong) {
  options_.key_limit = 0;
  const Counts counts = load(Defect::kDropsReplies);
  EXPECT_EQ(counts.wrong, 0);
  EXPECT_GT(counts.unsettled, 0);
  EXPECT_EQ(counts.timed_out, counts.lost);
}

TEST_F(Bench, CatchesAnInputThatIsTakenTwice) {
  EXPECT_GT(load(Defect::kTakesAnInputTwice).doubled, 0);
}

TEST_F(Bench, CatchesARepeatThatIsTakenAsNew) { EXPECT_GT(load(Defect::kForgetsKeys).doubled, 0); }

TEST_F(Bench, CatchesARefusedInputThatIsTaken) {
  run_.overload = true;
  EXPECT_GT(load(Defect::kRunsARefusedInput).doubled, 0);
}

}  // namespace
}  // namespace tercet::bench
