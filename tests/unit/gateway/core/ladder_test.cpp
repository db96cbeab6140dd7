// The ladder, with the real gateway and hosts, over minutes and days of simulated time.
#include <gtest/gtest-spi.h>

#include <random>

#include "stage.h"

namespace tercet::gateway {
namespace {

class Ladder : public Stage {
 protected:
  sim::Instant now() const { return world.scheduler.now(); }

  Duration time_a_call() {
    const sim::Instant start = now();
    const Heard& heard = send();
    EXPECT_TRUE(is_answered(heard, 24h));
    return heard.verdict == Verdict::kReplied ? now() - start : Duration::max();
  }
  // Up to two ticks until it is sealed, the anchor's delay, and the guest's place in the tick.
  Duration latency_on(Rung rung) const {
    return spec.timing.deadline + wait_on(spec.timing, rung) + 3 * spec.timing.tick;
  }
  void pause_two_hosts(Duration span) {
    for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(span);
  }
  void send_steadily(Duration span) {
    for (const sim::Instant end = now() + span; now() < end; world.scheduler.run_for(2ms)) send();
  }
  void stall_under_load(Duration span) {
    send_steadily(100ms);
    pause_two_hosts(span);
    send_steadily(span);
  }
};

TEST_F(Ladder, AfterAStallOfTwoSecondsAGuestWithBudgetIsBackWithinHalfASecond) {
  stall_under_load(2s);
  send_steadily(500ms);
  EXPECT_LE(time_a_call(), latency_on(0));
  EXPECT_EQ(report().counters.slips, 2u) << "a late step and a congestion";
}

TEST_F(Ladder, AStallWithinGraceIsOneSlip) {
  stall_under_load(20ms);
  send_steadily(500ms);
  EXPECT_EQ(report().counters.slips, 1u);
}

// It has just had many short stalls, and so keeps a rung for 4 s.
class LadderInLastingTrouble : public Ladder {
 protected:
  void SetUp() override {
    Ladder::SetUp();
    for (int stall = 0; stall < 80; ++stall) {
      for (const size_t host : {0, 1, 2}) machines[host].process->loop.pause_for(22ms);
      send_steadily(100ms);
    }
  }

  void lose_a_seat_for(Duration span) {
    send_steadily(100ms);
    kill_host(0);
    send_steadily(span);
    start_host(0);
    ASSERT_TRUE(is_answered(send(), 5s));
  }
};

TEST_F(LadderInLastingTrouble, AHighRungGoesWithThePauseThatBroughtItForOneSlipMore) {
  lose_a_seat_for(800ms);
  EXPECT_LE(time_a_call(), latency_on(3));
  EXPECT_EQ(report().counters.slips_by_kind[static_cast<size_t>(SlipKind::kResumption)], 1u);
}

TEST_F(LadderInLastingTrouble, ButNotIfTheSeatComesAndGoes) {
  for (int times = 0; times < 2; ++times) lose_a_seat_for(800ms);
  EXPECT_GT(time_a_call(), 768ms);
}

TEST_F(LadderInLastingTrouble, NorAfterAStallOfTwoHosts) {
  stall_under_load(800ms);
  EXPECT_GT(time_a_call(), 768ms);
}

TEST_F(Ladder, AChangeOfGatewayIsTwoSlips) {
  send_steadily(100ms);
  start_gateway();
  send_steadily(500ms);
  EXPECT_EQ(report().counters.slips, 2u) << "the new gateway, and the tick on which it first seals";
}

class GatewayFailures : public Ladder {
 protected:
  GatewayFailures() { spec.timing.slip_refill = 1h; }

  void fail_over() {
    gateway_process->loop.stop();
    world.scheduler.run_for(700ms);
    assignment.takeover.is_excused = true;
    start_gateway();
    ASSERT_TRUE(reaches(GuestState::kServing));
  }
};

TEST_F(GatewayFailures, AreNotChargedToTheGuest) {
  for (int failure = 0; failure < 100; ++failure) {
    send_steadily(20ms);
    fail_over();
    ASSERT_LT(time_a_call(), 100ms);
  }
  EXPECT_LE(report().slip_debt, spec.timing.slip_refill) << "its start";
}

TEST_F(GatewayFailures, LeaveLaterSlipsToBeCharged) {
  fail_over();
  stall_under_load(20ms);
  send_steadily(500ms);
  EXPECT_EQ(report().slips, 1u);
  for (const size_t host : {0, 1}) kill_host(host);
  world.scheduler.run_for(1s);
  for (const size_t host : {0, 1}) start_host(host);
  send_steadily(1s);
  EXPECT_GE(report().slips, 3u) << "the quorum is lost, and returns";
}

TEST_F(GatewayFailures, DoNotCostAHighRungAgain) {
  for (int stall = 0; stall < 7; ++stall) {
    ASSERT_TRUE(comes_to([](const GuestReport& guest) { return guest.rung == 0; }));
    for (const size_t host : {0, 1, 2}) machines[host].process->loop.pause_for(1800ms);
    send_steadily(2200ms);
  }
  ASSERT_GT(wait_on(spec.timing, report().rung), 1500ms);
  fail_over();
  EXPECT_LT(time_a_call(), 100ms);
}

TEST_F(GatewayFailures, DoNotCostAHighRungAgainAfterAFewStallsOfTwoHosts) {
  for (int each = 0; each < 5; ++each) {
    comes_to([](const GuestReport& guest) { return guest.rung == 0; });
    stall_under_load(1800ms);
    send_steadily(400ms);
  }
  fail_over();
  EXPECT_LT(time_a_call(), 100ms);
}

// The leak meter charges stalls of only two hosts. That debt outlasts them, and the gateway too.
TEST_F(GatewayFailures, OpenBugDoNotCostAHighRungAgainAfterManyStallsOfTwoHosts) {
  bool always_came_down = true;
  for (int stall = 0; stall < 12; ++stall) {
    always_came_down &= comes_to([](const GuestReport& guest) { return guest.rung == 0; });
    stall_under_load(1800ms);
    send_steadily(400ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always_came_down), "always_came_down");
  ASSERT_GE(wait_on(spec.timing, report().rung), 512ms);
  fail_over();
  const Duration first_reply = time_a_call();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(first_reply, 100ms), "first_reply");
}

// Its one request keeps it busy for ten seconds, so its clock must jump.
class GatewayFailuresOfABusyGuest : public GatewayFailures {
 protected:
  GatewayFailuresOfABusyGuest() {
    spec.env = {"WORK=10000000"};
    spec.mips = 1;
  }
};

TEST_F(GatewayFailuresOfABusyGuest, IncludeAFreezeThatIsTooShortToMoveIt) {
  send();
  world.scheduler.run_for(100ms);
  gateway_process->loop.pause_for(400ms);
  world.scheduler.run_for(1s);
  EXPECT_EQ(report().counters.slips_by_kind[static_cast<size_t>(SlipKind::kClockJump)], 1u);
  EXPECT_EQ(report().slips, 0u);
}

// Every batch waits for its proposals.
class GatewayFailuresWithNoOffers : public GatewayFailures {
 protected:
  GatewayFailuresWithNoOffers() {
    spec.timing.grace = 10ms;
    spec.timing.deadline = 76ms;
  }
};

TEST_F(GatewayFailuresWithNoOffers, ExcuseTheBatchesThatTheyLeaveUndecided) {
  send_steadily(100ms);
  world.fabric.slow_down("h1", {40ms, 0ms});
  world.fabric.slow_down("h2", {40ms, 0ms});
  send_steadily(20ms);
  const uint64_t before = report().slips;
  gateway_process->loop.stop();
  for (const size_t host : {1, 2}) {
    kill_host(host);
    world.fabric.slow_down(name(host), {0ms, 0ms});
    start_host(host);
  }
  world.scheduler.run_for(2500ms);  // Beyond the grace.
  fail_over();
  time_a_call();
  EXPECT_GT(report().counters.slips_by_kind[static_cast<size_t>(SlipKind::kLateMedian)], 0u);
  EXPECT_EQ(report().slips, before);
}

class LadderWithNoBurst : public Ladder {
 protected:
  LadderWithNoBurst() { spec.timing.slip_burst = 0; }
};

TEST_F(LadderWithNoBurst, AfterAStallOfTwoSecondsAGuestIsBackWithinThreeRefills) {
  world.scheduler.run_for(spec.timing.slip_refill);  // Its start is paid off.
  stall_under_load(2s);
  world.scheduler.run_for(1s);
  EXPECT_GT(time_a_call(), latency_on(2));
  world.scheduler.run_for(3 * spec.timing.slip_refill - 3s);
  EXPECT_LE(time_a_call(), latency_on(0));
}

TEST_F(Ladder, AMinuteOfSlowLinksToAllHostsCostsNothingFiveSecondsLater) {
  for (const size_t host : {0, 1, 2}) world.fabric.slow_down(name(host), {100ms, 0ms});
  for (const sim::Instant end = now() + 1min; now() < end;) ASSERT_LT(time_a_call(), 1s);
  for (const size_t host : {0, 1, 2}) world.fabric.slow_down(name(host), {0ms, 0ms});
  world.scheduler.run_for(5s);
  EXPECT_LE(time_a_call(), latency_on(0));
}

class StrictBudget : public Ladder {
 protected:
  StrictBudget() {
    spec.timing.slip_burst = 1;
    spec.timing.slip_refill = 3h;
  }

  struct Day {
    uint64_t slips = 0;
    Rung highest = 0;
    int unanswered = 0;
  };

  // The attacker knows the guest's rung, and delays two hosts just enough to make a slip if he can.
  // So he climbs as slowly as can be, and gets the most slips.
  Day attack_for_a_day(Duration longest_delay) {
    std::minstd_rand random;
    Day day;
    for (const sim::Instant end = now() + 24h; now() < end;) {
      const Duration enough = latency_on(report().rung) + 1ms * (random() % 5);
      pause_two_hosts(std::min(longest_delay, enough));
      day.unanswered += time_a_call() == Duration::max();
      day.highest = std::max(day.highest, report().rung);
      world.scheduler.run_for(longest_delay + 1ms * (random() % 240'000));
    }
    day.slips = report().counters.slips + 1;
    return day;
  }
  uint64_t slips_allowed_up_to(Rung rung) const {
    return spec.timing.slip_burst + rung + now() / spec.timing.slip_refill;
  }
};

class StrictBudgetAgainstDelays : public StrictBudget, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(OfMilliseconds, StrictBudgetAgainstDelays, testing::Values(30, 300, 2000));

TEST_P(StrictBudgetAgainstDelays, ServesAllDayOnARungJustAboveThem) {
  const Duration longest_delay = 1ms * GetParam();
  const Day day = attack_for_a_day(longest_delay);
  EXPECT_GT(day.highest, 1u);
  EXPECT_LE(day.slips, slips_allowed_up_to(day.highest));
  EXPECT_LE(spec.timing.deadline + wait_on(spec.timing, day.highest), 4 * longest_delay);
  EXPECT_EQ(day.unanswered, 0);
}

}  // namespace
}  // namespace tercet::gateway
