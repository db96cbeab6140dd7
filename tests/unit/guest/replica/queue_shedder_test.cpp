// A queue of dear requests is cut short, and no other queue is.
#include "common/exchange/problems.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

class LongQueue : public testing::Test {
 protected:
  void SetUp() override {
    if (!format_rules::sheds_queues(spec.format)) GTEST_SKIP();
    spec.mips = 1;
  }

  // Each computes for `length`, and has a key of its own.
  std::vector<InputId> send_work(int count, Duration length, bool may_be_acknowledged = false) {
    std::vector<InputId> sent;
    for (; count > 0; --count) sent.push_back(driver().send(work(length, may_be_acknowledged)));
    return sent;
  }
  Sent work(Duration length, bool may_be_acknowledged) {
    return {.target = fmt::format("/watch/{}", length / 1ns),
            .key = fmt::format("key{}", keys++),
            .caller = CallerIdentity{},
            .may_be_acknowledged = may_be_acknowledged};
  }
  int64_t count_served(const std::vector<InputId>& requests) {
    return std::ranges::count_if(requests, [&](InputId request) {
      const Received reply = driver().reply_to(request).value();
      EXPECT_TRUE(reply.status == 200 || reply.body == problem::kQueuedTooLong.body) << reply.body;
      EXPECT_NE(reply.status, 503) << "a restored guest may yet carry it out";
      return reply.status == 200;
    });
  }
  Driver& driver() { return started ? *started : started.emplace("puppet", spec); }

  GuestSpec spec = usual_spec();
  std::optional<Driver> started;
  int keys = 0;
};

TEST_F(LongQueue, IsServedForHalfTheReplyTimeoutAndTheRestIsRefused) {
  const std::vector<InputId> burst = send_work(400, 100ms);
  driver().run_for(3s);
  driver().restore();
  driver().run_for(5s);
  EXPECT_NEAR(count_served(burst), 50, 5);
  EXPECT_EQ(count_served({burst.front()}), 1);
  EXPECT_EQ(driver().ask(work(100ms, false)).status, 200);
}

TEST_F(LongQueue, IsServedForLongerIfItsClientsWaitLonger) {
  spec.calls.value.reply_timeout = 60s;
  const std::vector<InputId> burst = send_work(400, 100ms);
  driver().run_for(35s);
  EXPECT_NEAR(count_served(burst), 300, 30);
}

TEST_F(LongQueue, LeavesTheKeyOfARefusedRequestUnused) {
  send_work(100, 100ms);
  const Sent last = work(1ms, false);
  const InputId refused = driver().send(last);
  driver().run_for(8s);
  ASSERT_EQ(count_served({refused}), 0);
  const Received again = driver().ask(last);
  EXPECT_EQ(again.status, 200);
  EXPECT_FALSE(again.replayed);
}

TEST_F(LongQueue, StillReplaysARequestThatWasCarriedOut) {
  const Sent first = work(100ms, false);
  driver().send(first);
  send_work(100, 100ms);
  const InputId repeat = driver().send(first);
  driver().run_for(8s);
  EXPECT_TRUE(driver().reply_to(repeat).value().replayed);
}

TEST_F(LongQueue, LosesNoRequestThatMayHaveHadA202) {
  const std::vector<InputId> awaited = send_work(100, 100ms);
  std::vector<InputId> promised = send_work(50, 100ms, /*may_be_acknowledged=*/true);
  promised.push_back(driver().send({"/count"}));  // It has no room to say.
  driver().run_for(15s);
  ASSERT_LT(count_served(awaited), 100);
  EXPECT_EQ(count_served(promised), 51);
}

TEST_F(LongQueue, LosesNoRequestThatCameWithABackup) {
  send_work(150, 100ms);
  driver().run_for(1s);
  Driver restored("puppet", spec, driver().back_up());
  restored.run_for(20s);
  for (int key = 0; key < 150; ++key) {
    keys = key;
    EXPECT_TRUE(restored.ask(work(100ms, false)).replayed) << key;
  }
}

TEST_F(LongQueue, BehindAFewSlowRequestsIsServedWhole) {
  send_work(3, 8s);
  const std::vector<InputId> cheap = send_work(200, 0ms);
  driver().run_for(30s);
  EXPECT_EQ(count_served(cheap), 200);
}

TEST_F(LongQueue, OfAGuestThatMostlyWaitsIsServedWhole) {
  std::vector<InputId> requests;
  for (int each = 0; each < 100; ++each) {
    requests.push_back(send_work(1, 50ms).front());
    driver().send({"/sleep/200000000"});
  }
  driver().run_for(30s);
  EXPECT_EQ(count_served(requests), 100);
}

TEST_F(LongQueue, ThatGatheredInAPauseHasNotYetWaited) {
  const std::vector<InputId> backlog = send_work(40, 100ms);
  driver().replica().skip_to(driver().now() + 1min);
  driver().run_for(1min + 5s);
  EXPECT_EQ(count_served(backlog), 40);
}

TEST_F(LongQueue, IsCutAtTheSameRequestHoweverAHostSlicesItsWork) {
  const auto state_after = [&](Duration slice) {
    started.reset();
    keys = 0;
    send_work(100, 100ms);
    while (driver().now() < VirtualTime(4200ms)) driver().run_for(slice);
    const Digest amid = driver().snapshot();
    while (driver().now() < VirtualTime(8400ms)) driver().run_for(slice);
    return std::pair(amid, driver().snapshot());
  };
  EXPECT_EQ(state_after(4200ms), state_after(7ms));
}

}  // namespace
}  // namespace tercet::replica
