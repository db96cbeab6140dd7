// The leak meter charges for what a host could have told, and for that only once.
#include "stage.h"

namespace tercet::gateway {
namespace {

class FalseDebt : public Stage {
 protected:
  static constexpr Duration kUsualReply = 24ms;

  sim::Instant now() const { return world.scheduler.now(); }
  double bits() const { return report().leak.value.bits(); }

  Duration time_a_call() {
    const sim::Instant start = now();
    const Heard& heard = send();
    EXPECT_TRUE(is_answered(heard, 1min));
    EXPECT_EQ(heard.verdict, Verdict::kReplied);
    return heard.when - start;
  }
  void send_steadily(Duration span, Duration gap = 5ms) {
    for (const sim::Instant end = now() + span; now() < end; world.scheduler.run_for(gap))
      gateway_process->loop.defer([this] { send(); });
  }
  void delay_two_hosts(Duration each_way) {
    for (const size_t host : {0, 1}) world.fabric.slow_down(name(host), {each_way, 0ns});
  }
};

class LastingTrouble : public FalseDebt, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(OfSeconds, LastingTrouble, testing::Values(30, 600));

TEST_P(LastingTrouble, LeavesNoWaitTenSecondsAfterItsEnd) {
  delay_two_hosts(30ms);
  send_steadily(1s * GetParam(), 50ms);
  delay_two_hosts(0ms);
  send_steadily(10s, 50ms);
  EXPECT_LE(time_a_call(), kUsualReply);
}

TEST_F(FalseDebt, AHostThatChoosesWhenALastingTroubleEndsPaysForThatChoice) {
  delay_two_hosts(30ms);
  send_steadily(20s, 50ms);
  const double before = bits();
  send_steadily(64 * 4s, 50ms);
  EXPECT_EQ(bits(), before);
  world.fabric.slow_down(name(0), {0ms, 0ns});
  send_steadily(10s, 50ms);
  EXPECT_EQ(report().rung, 0u);
  EXPECT_GE(bits() - before, half_bits_for_position(64) / 2.0);
}

TEST_F(FalseDebt, ALongStallOfTwoHostsIsOneRowOfCharges) {
  double last_stall = 0;
  for (int stall = 0; stall < 4; ++stall) {
    const double before = bits();
    for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(1800ms);
    send_steadily(8s);
    last_stall = bits() - before;
  }
  EXPECT_GE(last_stall, 7.5);
  EXPECT_LE(last_stall, 9);
}

// Each request computes for 3 s. One host keeps up with the guest's clock, and two do not.
class LongRequests : public FalseDebt {
 protected:
  LongRequests() {
    spec.env = {"WORK=30000000"};
    spec.mips = 10;
  }
};

TEST_F(LongRequests, OnSlowHostsLeaveNoWaitHoweverManyCome) {
  if (spec.format < Format::kFifth) GTEST_SKIP() << "needs the notices of format 5";
  machines[1].process->loop.pace.guest_piece = 3000us;
  machines[2].process->loop.pace.guest_piece = 3100us;
  for (int request = 0; request < 10; ++request) {
    EXPECT_LT(time_a_call(), 5500ms);
    world.scheduler.run_for(500ms);
    if (request % 2 == 0) continue;  // The next comes within the wait for this one.
    world.scheduler.run_for(9500ms);
    ASSERT_EQ(report().rung, 0u) << "after request " << request;
  }
  EXPECT_GT(bits(), 0);
  EXPECT_LT(bits(), 16);
}

// Each request computes for 50 steps, of which only nine have a notice to release.
class SilentSteps : public FalseDebt {
 protected:
  SilentSteps() {
    spec.env = {"WORK=4000000"};
    spec.mips = 10;
  }
};

TEST_F(SilentSteps, CountInTheWaitForLongWorkIfOneHostCouldHaveStalledThem) {
  if (spec.format < Format::kFifth) GTEST_SKIP() << "needs the notices of format 5";
  const Duration usual = time_a_call();
  send();
  world.scheduler.run_for(200ms);
  for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(40ms);
  world.scheduler.run_for(5s);

  const auto close_answers = [&] { return report().leak.value.tries_with_two_copies; };
  const uint64_t before = close_answers();
  EXPECT_GT(time_a_call(), usual + 256ms);
  world.scheduler.run_for(5s);
  EXPECT_EQ(close_answers(), before);
  machines[2].process->loop.pause_for(1200ms);
  time_a_call();
  EXPECT_GE(close_answers() - before, 48u);
}

// Each batch needs a later entry for its decision, as it does once the seats' offers have run out.
class StallingGateway : public FalseDebt {
 protected:
  StallingGateway() {
    spec.timing.grace = 10ms;
    spec.timing.deadline = 29ms;
  }
};

TEST_F(StallingGateway, ChargesNothingForTheEntriesThatItHasYetToSend) {
  for (int stall = 0; stall < 100; ++stall) {
    send_steadily(50ms + stall * 1100us);
    gateway_process->loop.pause_for(100ms);
    send_steadily(100ms);
  }
  EXPECT_EQ(bits(), 0);
}

}  // namespace
}  // namespace tercet::gateway
