// A gateway whose own machine keeps stalling has its guests wait as long, until that has ceased.
#include "stage.h"

namespace tercet::gateway {
namespace {

class StallCover : public Stage {
 protected:
  static constexpr Duration kPromptReply = 22ms;

  explicit StallCover(int bits_owed = 20) { spec.leak_debt = {time_to_pay_off(bits_owed)}; }

  void send_steadily(Duration span) {
    for (Duration sent = 0ms; sent < span; sent += 5ms, world.scheduler.run_for(5ms)) send();
  }
  void stall(int times, Duration lasts = 120ms) {
    for (int count = 0; count < times; ++count) {
      send_steadily(300ms);
      gateway_process->loop.pause_for(lasts);
      world.scheduler.run_for(lasts);
    }
    send_steadily(300ms);
  }
  Duration time_a_reply() {
    const sim::Instant start = world.scheduler.now();
    const Heard& heard = send();
    EXPECT_TRUE(is_answered(heard, 3s));
    return heard.when - start;
  }
};

TEST_F(StallCover, HostsThatStallAsLongAsTheGatewayCostNothing) {
  stall(3);
  for (const size_t host : {0, 1}) machines.at(host).process->loop.pause_for(120ms);
  EXPECT_GT(time_a_reply(), 128ms);
  send("", Await::kSaved);
  for (const size_t host : {0, 1}) machines.at(host).process->loop.pause_for(120ms);
  send_steadily(300ms);
  EXPECT_EQ(report().slips, 0u);
  EXPECT_EQ(report().leak.value.bits(), 0);
}

TEST_F(StallCover, EndsFourSecondsAfterTheLastStall) {
  stall(3);
  send_steadily(3s);
  EXPECT_GT(time_a_reply(), 128ms);
  send_steadily(1s);
  EXPECT_LE(time_a_reply(), kPromptReply);
}

TEST_F(StallCover, GrowsWithTheStallsButOnlyTo256Milliseconds) {
  stall(3, 64ms);
  EXPECT_EQ(wait_on(spec.timing, report().rung), 64ms);
  stall(1, 600ms);
  EXPECT_EQ(wait_on(spec.timing, report().rung), 256ms);
  EXPECT_EQ(report().leak.value.rung, report().rung);
}

TEST_F(StallCover, LiftsASlipThatIsUnderWay) {
  stall(2, 300ms);
  for (const size_t host : {0, 1, 2}) machines.at(host).process->loop.pause_for(200ms);
  send_steadily(30ms);
  gateway_process->loop.pause_for(70ms);
  world.scheduler.run_for(70ms);
  for (int look = 0; look < 300; ++look) {
    if (look % 5 == 0) send();
    world.scheduler.run_for(1ms);
    ASSERT_GE(report().rung, report().leak.value.rung);
  }
  EXPECT_EQ(wait_on(spec.timing, report().rung), 256ms);
}

TEST_F(StallCover, IsNotBegunByAHiccupOrTwo) {
  for (int round = 0; round < 3; ++round) {
    stall(2);
    EXPECT_LE(time_a_reply(), kPromptReply);
    send_steadily(4s);
  }
}

template <int kBits>
class StallCoverOfDebt : public StallCover {
 protected:
  StallCoverOfDebt() : StallCover(kBits) {}

  Duration time_a_reply_after_a_spell() {
    stall(3);
    send_steadily(5s);
    return time_a_reply();
  }
};

using StallCoverWithLittleDebt = StallCoverOfDebt<15>;
TEST_F(StallCoverWithLittleDebt, DelaysNothing) {
  stall(10);
  EXPECT_LE(time_a_reply(), kPromptReply);
}

using StallCoverWithSomeDebt = StallCoverOfDebt<40>;
TEST_F(StallCoverWithSomeDebt, EndsTheWaitThatTheSpellsSlipsHaveLeft) {
  call();
  for (const size_t host : {0, 1}) machines.at(host).process->loop.pause_for(100ms);
  send_steadily(5s);
  ASSERT_GT(time_a_reply(), 32ms);
  EXPECT_LE(time_a_reply_after_a_spell(), kPromptReply);
  EXPECT_GT(report().leak.value.bits_owed(), 40) << "only time pays a debt";
}

using StallCoverWithADeepDebt = StallCoverOfDebt<62>;
TEST_F(StallCoverWithADeepDebt, EndsNoWaitOfAGuestThatCannotAffordAnotherSlip) {
  EXPECT_GT(time_a_reply_after_a_spell(), 256ms);
}

using StallCoverWithASpentMeter = StallCoverOfDebt<95>;
TEST_F(StallCoverWithASpentMeter, LeavesTheGuestOnTheTopRung) {
  EXPECT_GT(time_a_reply_after_a_spell(), 2048ms);
}

// One telling of a scene in which the gateway stalls in spells.
class AmidSpells final : public StallCover {
 public:
  AmidSpells() { StallCover::SetUp(); }
  ~AmidSpells() override { StallCover::TearDown(); }

  // The guest's rung on each tick.
  std::vector<Rung> observe(uint64_t seed, std::optional<size_t> slow_host) {
    const RealTime now = gateway_process->loop.now();
    world.scheduler.run_for(round_up(now + 1s, 32ms) + 1ms - now);
    sim::Random stalls(seed);
    sim::Random attacker(~seed);
    std::vector<Rung> rungs;
    for (int step = 0; step < 2500; ++step, world.scheduler.run_for(spec.timing.tick)) {
      rungs.push_back(report().rung);
      if (stalls.percent(10)) send();
      if (step % 1250 < 400 && stalls.percent(2)) {
        const Duration lasts = spec.timing.tick * (stalls.spread(20ms, 300ms) / spec.timing.tick);
        gateway_process->loop.pause_for(lasts);
        world.scheduler.run_for(lasts + spec.timing.tick);
      }
      if (slow_host && attacker.percent(5))
        machines.at(*slow_host).process->loop.pause_for(attacker.spread(1ms, 120ms));
    }
    return rungs;
  }

 private:
  void TestBody() override {}
};

TEST(StallCovers, LetNoHostMoveTheirBeginningOrTheirEnd) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const std::vector<Rung> calm = AmidSpells().observe(seed, std::nullopt);
    EXPECT_GT(std::ranges::max(calm), 0u) << seed;
    EXPECT_TRUE(AmidSpells().observe(seed, seed % 3) == calm) << seed;
  }
}

}  // namespace
}  // namespace tercet::gateway
