// The leak meter charges just the stalls that one host could have prevented.
#include <gtest/gtest-spi.h>

#include "stage.h"

namespace tercet::gateway {
namespace {

class OneHostsBits : public Stage {
 protected:
  LeakCount after_a_stall_of(std::initializer_list<size_t> hosts) {
    call();
    for (const size_t host : hosts) machines[host].process->loop.pause_for(40ms);
    call();
    return report().leak.value;
  }
};

TEST_F(OneHostsBits, AreNoneIfOneHostStalls) {
  const LeakCount count = after_a_stall_of({0});
  EXPECT_GT(count.tries_with_two_copies, 0u);
  EXPECT_EQ(count.bits(), 0);
}

TEST_F(OneHostsBits, AreChargedIfTwoHostsStall) {
  const LeakCount count = after_a_stall_of({0, 1});
  EXPECT_GT(count.tries_with_one_copy, 1u);
  EXPECT_GE(count.bits(), 5);
}

TEST_F(OneHostsBits, AreNoneIfAllHostsStall) {
  const LeakCount count = after_a_stall_of({0, 1, 2});
  EXPECT_GT(report().slips, 0u);
  EXPECT_GT(count.tries_with_no_copy, 1u);
  EXPECT_EQ(count.bits(), 0);
}

TEST_F(OneHostsBits, LengthenTheDeadlineUntilSuchStallsShowNoMore) {
  for (int stall = 0; stall < 30; ++stall, world.scheduler.run_for(5s)) after_a_stall_of({0, 1});
  const GuestReport before = report();
  EXPECT_GE(before.deadline + wait_on(spec.timing, before.rung), 40ms);
  EXPECT_EQ(after_a_stall_of({0, 1}).bits(), before.leak.value.bits());
  EXPECT_EQ(report().slips, before.slips);
  EXPECT_EQ(report().slowdown + report().counters.refused, 0u);
  start_gateway();
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_GT(report().leak.value.debt, before.leak.value.debt - 10s);
}

// The load of tests/cluster keeps its rate on the top rung, so it would not notice.
TEST_F(OneHostsBits, OfOneLongStallLeaveNoBusyGuestOnTheTopRung) {
  const auto highest_rung_in = [&](Duration time) {
    Rung highest = 0;
    for (; time > 0s; time -= 10ms, world.scheduler.run_for(10ms)) {
      send();
      highest = std::max(highest, report().rung);
    }
    return highest;
  };
  call();
  for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(1900ms);
  ASSERT_EQ(highest_rung_in(8s), top_rung(spec.timing));
  EXPECT_EQ(highest_rung_in(30s), 0u);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(OneHostsBits, OpenBugOutliveAGatewayThatIsLostAmidASlip) {
  call();
  for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(300ms);
  send();
  world.scheduler.run_for(40ms);
  const auto so_far = report().leak.value.bits();
  for (int look = 0; look < 2000 && report().leak.value.bits() == so_far; ++look)
    world.scheduler.run_for(100us);
  const GuestReport before = report();
  ASSERT_GT(before.leak.value.bits(), so_far) << "a later try of the slip is charged too";
  // The controller passes on even this last report.
  assignment.takeover.slips = before.slips;
  assignment.takeover.slip_debt = before.slip_debt;
  assignment.takeover.leak_debt = before.leak.value.debt;
  const sim::Instant lost_at = world.scheduler.now();
  start_gateway();
  ASSERT_TRUE(reaches(GuestState::kServing));
  const Duration forgiven =
      before.leak.value.debt - report().leak.value.debt - (world.scheduler.now() - lost_at);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(forgiven, 1s), "forgiven");
  EXPECT_LT(forgiven, time_to_pay_off(1)) << "only the last try is lost";
}

TEST_F(OneHostsBits, AreAllThatTwoSlowDisksShowSinceTheyMoveNoMedian) {
  machines[0].process->loop.pace.log = 96ms;
  machines[1].process->loop.pace.log = 192ms;  // On average, they take 60 and 120 ms.
  for (int tick = 0; tick < 1000; ++tick, world.scheduler.run_for(spec.timing.tick)) send();
  EXPECT_GT(report().leak.value.bits(), 0);
  EXPECT_EQ(report().counters.late_medians, 0u);
}

// The scene of SlowDisks in tests/cluster, where the machine decides the debt.
class AMinuteAfterSlowDisks : public Stage {
 protected:
  AMinuteAfterSlowDisks() { spec.timing.deadline = 45ms; }

  // On average a sync takes five eighths of its pace.
  void slow_disks_and_wait(Duration one, Duration other) {
    const Duration usual = std::exchange(machines[0].process->loop.pace.log, one);
    machines[1].process->loop.pace.log = other;
    for (int count = 0; count < 2000; ++count, world.scheduler.run_for(5ms)) send();
    machines[0].process->loop.pace.log = machines[1].process->loop.pace.log = usual;
    for (int count = 0; count < 60; ++count, world.scheduler.run_for(1s)) send();
  }
};

// What the same slow disks cost differs widely with the draws, so both cases occur.
class AMinuteAfterAnySlowDisks : public AMinuteAfterSlowDisks,
                                 public testing::WithParamInterface<uint64_t> {
 protected:
  AMinuteAfterAnySlowDisks() { world.random = sim::Random(GetParam()); }
};

TEST_P(AMinuteAfterAnySlowDisks, AGuestIsBackOnRungZeroUnlessItOwesTooMuchForALook) {
  slow_disks_and_wait(96ms, 96ms);
  constexpr double kMostBitsForALook = 54;
  EXPECT_EQ(report().rung == 0, report().leak.value.bits_owed() <= kMostBitsForALook)
      << report().leak.value.bits_owed();
}

INSTANTIATE_TEST_SUITE_P(Seeds, AMinuteAfterAnySlowDisks, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace tercet::gateway
