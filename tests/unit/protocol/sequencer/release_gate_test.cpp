#include "protocol/sequencer/release_gate.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>
#include <random>
#include <ranges>

namespace tercet::protocol {
namespace {

constexpr VirtualTime at(Duration time) { return VirtualTime(time); }

// A guest that makes one output in every step.
class BusyGuest {
 public:
  // When the second copy of what a step made is in. Later steps are in no sooner.
  using Arrival = std::function<VirtualTime(VirtualTime step)>;

  explicit BusyGuest(const Timing& timing) : budget(timing, {}), timing_(timing) {}

  // The gate is asked only on the ticks that it names, as a gateway would.
  void run_for(Duration span, const Arrival& arrival) {
    for (const VirtualTime end = now + span; now < end; now += timing_.tick) {
      while (arrival(settled_) <= now) settled_ += timing_.tick;
      const ReleaseGate::Watermarks backlog{settled_, unreleased_};
      if (gate_.next_try(now - timing_.tick, backlog) > now) continue;
      const VirtualTime due = gate_.advance(now, backlog);
      EXPECT_LE(due, settled_) << "only what is in may leave";
      for (; unreleased_ < due; unreleased_ += timing_.tick) waits[unreleased_] = now - unreleased_;
    }
  }
  void report_overrun(Duration behind) { gate_.note_overrun(behind, now); }
  Duration last_wait() const { return waits.rbegin()->second; }

  VirtualTime now;
  SlipBudget budget;
  std::map<VirtualTime, Duration> waits;  // From each step to its release.

 private:
  Timing timing_;
  ReleaseGate gate_{timing_, budget};
  VirtualTime settled_;
  VirtualTime unreleased_;
};

BusyGuest::Arrival after(Duration delay) {
  return [=](VirtualTime step) { return step + delay; };
}

BusyGuest::Arrival stalling(VirtualTime from, Duration span) {
  return [=](VirtualTime step) {
    return step < from ? step + 3ms : std::max(step + 3ms, from + span);
  };
}

// The gate counts whole ticks. What the deadline has beyond those is left to its caller.
struct Grid {
  Duration tick;
  std::array<Duration, 4> on_rung;
  std::map<Duration, Duration> wait_after_stall;
};
const Grid kTickDividesDeadline{
    5ms,
    {10ms, 20ms, 40ms, 80ms},
    {{11ms, 20ms}, {20ms, 20ms}, {21ms, 40ms}, {300ms, 320ms}, {321ms, 640ms}, {1900ms, 1920ms}}};
const Grid kDefaultTick{
    Timing{}.tick,
    {8ms, 24ms, 40ms, 80ms},
    {{9ms, 16ms}, {16ms, 16ms}, {17ms, 32ms}, {300ms, 512ms}, {513ms, 832ms}, {1900ms, 2112ms}}};

class ReleaseGateOn : public testing::TestWithParam<const Grid*> {
 protected:
  const Grid& grid = *GetParam();
};
INSTANTIATE_TEST_SUITE_P(EitherTick, ReleaseGateOn,
                         testing::Values(&kTickDividesDeadline, &kDefaultTick),
                         [](const auto& each) {
                           return std::to_string(each.param->tick / 1ms) + "ms";
                         });

TEST_P(ReleaseGateOn, ReleasesAtTheDeadlineHoweverEarlyTheCopiesAre) {
  for (const Duration delay : std::array<Duration, 3>{1ms, 4ms, grid.on_rung[0]}) {
    BusyGuest guest({.tick = grid.tick});
    guest.run_for(1s, after(delay));
    for (const auto& [step, wait] : guest.waits) ASSERT_EQ(wait, grid.on_rung[0]);
    EXPECT_EQ(guest.budget.slips(), 0u);
  }
}

TEST_P(ReleaseGateOn, MakesALateStepWaitForTheNextRung) {
  for (const auto& [stall, wait] : grid.wait_after_stall) {
    BusyGuest guest({.tick = grid.tick});
    guest.run_for(4s, stalling(at(1s), stall));
    EXPECT_EQ(guest.waits.at(at(1s)), wait);
    EXPECT_EQ(guest.budget.slips(), 1u) << "one stall is one slip";
    EXPECT_EQ(guest.waits.at(at(1s + wait)), grid.on_rung[0]) << "and then it is back at once";
  }
}

TEST(ReleaseGate, ShowsNothingOfWhenCopiesCameBetweenTwoTries) {
  for (const auto& [tick, one_try] : {std::pair{5ms, 160ms}, {8ms, 128ms}}) {
    BusyGuest one({.tick = tick});
    BusyGuest other({.tick = tick});
    one.run_for(2s, stalling(at(1s), one_try + 1ms));
    other.run_for(2s, stalling(at(1s), 2 * one_try - 1ms));
    EXPECT_EQ(one.waits, other.waits);
  }
}

TEST(ReleaseGate, RestsOnlyBrieflyIfTheHostsCatchUpJustAfterATry) {
  BusyGuest guest({.tick = 5ms});
  guest.run_for(4s, [](VirtualTime step) {
    if (step < at(1s)) return step + 3ms;
    return step == at(1s) ? at(1900ms) : std::max(step + 3ms, at(1970ms));
  });
  for (const auto& [step, wait] : guest.waits) ASSERT_LE(wait, 960ms + kLongestLadderStep);
  EXPECT_EQ(guest.waits.at(at(2300ms)), 10ms);
}

TEST(ReleaseGate, ChargesNothingForAGatewayThatIsLateWhenAllIsIn) {
  SlipBudget budget({}, {});
  ReleaseGate gate({.tick = 5ms}, budget);
  EXPECT_EQ(gate.advance(at(10ms), {.oldest_held = at(0ms)}), at(5ms));
  EXPECT_EQ(gate.advance(at(50ms), {.oldest_held = at(5ms)}), at(45ms));
  EXPECT_EQ(budget.slips(), 0u);
}

TEST_P(ReleaseGateOn, SettlesOnTheRungThatSlowHostsCanMeetAndThenSlipsOnlyByTheTimetable) {
  const Timing timing{.tick = grid.tick, .slip_burst = 10};
  BusyGuest guest(timing);
  guest.run_for(10min, after(35ms));
  EXPECT_EQ(guest.last_wait(), grid.on_rung[2]);
  EXPECT_LE(guest.budget.slips(), 10 + 2 + 10min / timing.slip_refill);
}

TEST_P(ReleaseGateOn, LengthensTheDeadlineForHiccupsBeforeTheyHaveSpentTheBudget) {
  const Timing timing{.tick = grid.tick};
  BusyGuest guest(timing);
  for (int second = 0; second < 1200; ++second) guest.run_for(1s, stalling(guest.now, 35ms));
  EXPECT_EQ(guest.last_wait(), grid.on_rung[2]);
  EXPECT_GT(slips_left(timing, guest.budget.paid_at() - guest.now), timing.slip_burst * 7 / 8);
  EXPECT_EQ(guest.budget.overdraft(guest.now), 0u);
}

// Its hosts are 300 ms late, and say that the guest's own code accounts for `behind` of that.
void be_late(BusyGuest& guest, Duration behind) {
  const BusyGuest::Arrival late = stalling(guest.now, 300ms);
  guest.run_for(100ms, late);
  guest.report_overrun(behind);
  guest.run_for(900ms, late);
}

TEST(ReleaseGate, HalvesTheSpeedOfAGuestWhoseOwnCodeKeepsMakingItLate) {
  BusyGuest guest({});
  for (const unsigned halvings : {0, 0, 1, 2}) {
    be_late(guest, 100ms);
    EXPECT_EQ(guest.budget.speed_halvings(guest.now), halvings);
  }
  EXPECT_EQ(guest.budget.rate_halvings(guest.now), 0u);
  guest.run_for(2 * Timing{}.slip_refill, after(1ms));
  EXPECT_EQ(guest.budget.speed_halvings(guest.now), 0u);
}

TEST(ReleaseGate, KeepsTheSpeedOfAGuestWhoseHostsAreLateForOtherReasons) {
  BusyGuest guest({});
  for (int outage = 0; outage < 20; ++outage) be_late(guest, 1ms);
  EXPECT_EQ(guest.budget.speed_halvings(guest.now), 0u);
}

TEST(ReleaseGate, LetsOneHostsOverrunChangeNothingWithoutASlip) {
  BusyGuest guest({});
  for (int report = 0; report < 20; ++report) {
    guest.report_overrun(1s);
    guest.run_for(100ms, after(1ms));
    be_late(guest, 0ms);
  }
  EXPECT_EQ(guest.budget.speed_halvings(guest.now), 0u);
}

TEST_P(ReleaseGateOn, KeepsTheDeadlineThroughOutagesWhileTheBudgetLasts) {
  BusyGuest guest({.tick = grid.tick});
  for (int outage = 0; outage < 400; ++outage) guest.run_for(1s, stalling(guest.now, 300ms));
  EXPECT_EQ(guest.last_wait(), grid.on_rung[0]);
}

TEST_P(ReleaseGateOn, ComesDownOneRungInEachRefill) {
  const Timing timing{.tick = grid.tick, .slip_burst = 0};
  BusyGuest guest(timing);
  for (int slip = 0; slip < 3; ++slip) guest.budget.charge(guest.now);
  for (const Duration wait : std::views::reverse(grid.on_rung)) {
    guest.run_for(timing.slip_refill, after(1ms));
    EXPECT_EQ(guest.last_wait(), wait);
  }
}

TEST_P(ReleaseGateOn, ReleasesNothingOnTheTopRung) {
  const Timing timing{.tick = grid.tick, .slip_burst = 0, .slip_refill = 1s};
  BusyGuest guest(timing);
  for (int slip = 0; slip < 100; ++slip) guest.budget.charge(guest.now);
  guest.run_for(1s, after(1ms));
  EXPECT_TRUE(guest.waits.empty());
  guest.run_for(top_rung(timing) * timing.slip_refill, after(1ms));
  EXPECT_EQ(guest.last_wait(), grid.on_rung[0]);
}

TEST(ReleaseGate, KeepsAnyAttackerWithinTheBudget) {
  for (unsigned trial = 0; trial < 40; ++trial) {
    const unsigned seed = trial / 2;
    const Duration tick = trial % 2 == 0 ? 5ms : Timing{}.tick;
    const Timing timing{.tick = tick, .slip_burst = 5, .slip_refill = 2s};
    std::minstd_rand random(seed);
    BusyGuest guest(timing);
    VirtualTime seen_by;
    uint64_t slips_seen = 0;
    while (guest.now < at(1min)) {
      const Duration stall = 1ms * (1 << random() % (3 + seed % 9));
      guest.run_for(stall + tick * (random() % 8), stalling(guest.now, stall));
      if (guest.budget.is_suspended(guest.now)) continue;
      seen_by = guest.now;
      slips_seen = guest.budget.slips();
    }
    EXPECT_LE(slips_seen, 5 + top_rung(timing) + seen_by.time_since_epoch() / timing.slip_refill);
  }
}

TEST(LeakBound, IsUnderOneBitASecondByDefault) { EXPECT_LT(leak_bound({}).bits_per_second, 1); }

}  // namespace
}  // namespace tercet::protocol
