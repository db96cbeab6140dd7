#include "protocol/schedule/release_gate.h"

#include <random>

#include "busy_guest.h"

namespace tercet::protocol {
namespace {

TEST(ReleaseGate, ReleasesAtTheDeadlineHoweverEarlyTheCopiesAre) {
  for (const Duration delay : {-11ms, -4ms, 0ms}) {
    BusyGuest guest({});
    guest.run_for(1s, late_by(delay));
    for (const auto& [step, wait] : guest.waits) ASSERT_EQ(wait, 0ns);
    EXPECT_EQ(guest.budget.slips(), 0u);
  }
}

TEST(ReleaseGate, AsksOnlyForTheHeadOfAStepAtItsDeadline) {
  SlipBudget budget({}, {});
  ReleaseGate gate({}, budget, SlipKind::kLateStep);
  EXPECT_EQ(gate.next_try(at(0ms), {.oldest_held = at(82ms) - 1ns}), at(80ms));
  EXPECT_EQ(gate.next_try(at(0ms), {.oldest_held = at(82ms)}), at(88ms));
  EXPECT_EQ(gate.advance(at(80ms), {.settled = at(82ms)}), at(82ms));
  EXPECT_EQ(budget.slips(), 0u);
  EXPECT_LT(gate.advance(at(88ms), {.settled = at(90ms) - 1ns}), at(0ms));
  EXPECT_EQ(budget.slips(), 1u);
}

TEST(ReleaseGate, BeginsALargeBodysWaitOnItsOwnStepHoweverEarlyTheCopiesAre) {
  SlipBudget budget({}, {});
  ReleaseGate gate({}, budget, SlipKind::kLateStep);
  gate.note_large_body(at(80ms));
  EXPECT_EQ(gate.next_try(at(72ms), {.settled = at(80ms)}), at(80ms));
  EXPECT_EQ(gate.next_try(at(72ms), {.settled = at(88ms)}), at(80ms));
}

TEST(ReleaseGate, MakesALateStepWaitForTheNextRung) {
  const std::map<Duration, std::map<Duration, Duration>> wait_after_stall = {
      {8ms,
       {{1ms, 8ms}, {8ms, 8ms}, {9ms, 16ms}, {300ms, 512ms}, {513ms, 768ms}, {1900ms, 2048ms}}},
      {5ms, {{1ms, 5ms}, {6ms, 10ms}, {300ms, 320ms}, {321ms, 640ms}, {1900ms, 1920ms}}}};
  for (const auto& [tick, waits] : wait_after_stall) {
    for (const auto& [stall, wait] : waits) {
      BusyGuest guest({.tick = tick});
      guest.run_for(4s, stalling(at(1s), stall));
      EXPECT_EQ(guest.waits.at(at(1s)), wait);
      EXPECT_EQ(guest.budget.slips(), 1u) << "one stall is one slip";
      EXPECT_EQ(guest.waits.at(round_up(at(1s + wait + 32ms), tick)), 0ns) << "and then it is back";
    }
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

TEST(ReleaseGate, ChargesAnOutageOfAnyLengthTwiceAndEndsItWithinAStride) {
  BusyGuest guest({});
  guest.run_for(10min, stalling(at(1s), 9min));
  EXPECT_LE(guest.waits.at(at(1s)), 9min + 256ms);
  EXPECT_EQ(guest.budget.slips_of(SlipKind::kLateStep), 1u);
  EXPECT_EQ(guest.budget.slips_of(SlipKind::kLongEnd), 1u);
}

TEST(ReleaseGate, ChargesNothingForAGatewayThatIsLateWhenAllIsIn) {
  SlipBudget budget({}, {});
  ReleaseGate gate({}, budget, SlipKind::kLateStep);
  EXPECT_EQ(gate.advance(at(0ms), {.oldest_held = at(0ms)}), at(2ms));
  EXPECT_EQ(gate.advance(at(48ms), {.oldest_held = at(8ms)}), at(50ms));
  EXPECT_EQ(budget.slips(), 0u);
}

TEST(ReleaseGate, ABadHalfMinuteCostsAboutSixteenSlipsAndIsOverWithinFiveSeconds) {
  for (Duration bad = 26s; bad < 34s; bad += 500ms) {
    BusyGuest guest({});
    guest.run_for(bad, late_by(200ms));
    guest.run_for(5s, late_by(0ms));
    EXPECT_LE(guest.budget.slips(), 17u);
    EXPECT_EQ(guest.last_wait(), 0ns);
  }
}

TEST(ReleaseGate, StaysOnTheRungThatSlowHostsCanMeetAndThenSlipsOnlyByTheTimetable) {
  const Timing timing;
  BusyGuest guest(timing);
  guest.run_for(30min, late_by(25ms));
  EXPECT_EQ(guest.gate.hold().rung, 3u);
  EXPECT_LE(guest.budget.owed(guest.now), timing.slip_burst + 1);
}

TEST(ReleaseGate, LetsGoSoonAfterALoneStallWhileTheBudgetLasts) {
  BusyGuest guest({});
  for (int slip = 0; slip < 62; ++slip) guest.budget.charge(SlipKind::kUpgrade, guest.now);
  guest.run_for(160ms, stalling(guest.now, 100ms));
  EXPECT_EQ(guest.last_wait(), 128ms);
  guest.run_for(8ms, late_by(0ms));
  EXPECT_EQ(guest.last_wait(), 0ns);
}

TEST(ReleaseGate, DoublesItsHoldToTheTickForEachSlipThatSoonFollows) {
  BusyGuest guest({});
  for (const Duration hold : {32ms, 64ms, 128ms, 256ms, 512ms, 1024ms, 2048ms, 4096ms, 4096ms}) {
    guest.run_for(128ms + hold, stalling(guest.now, 100ms));
    ASSERT_EQ(guest.last_wait(), 128ms);
    guest.run_for(8ms, late_by(0ms));
    ASSERT_EQ(guest.last_wait(), 0ns);
  }
}

TEST(ReleaseGate, HoldsAChargedSlipForFourSecondsJustIfOver16BitsAreOwed) {
  // The slip itself adds 3.5 bits.
  for (const auto& [bits, hold] : {std::pair{0, 32ms}, {12, 32ms}, {13, 4096ms}, {17, 4096ms}}) {
    SlipBudget budget({}, {});
    LeakMeter meter({});
    meter.owe_at_least(at(time_to_pay_off(bits)));
    ReleaseGate gate({}, budget, SlipKind::kLateStep, &meter);
    gate.advance(at(0ms), {.settled = at(0ms)});
    meter.on_try(LeakQuestion::kStep, 1, at(0ms), 0);
    gate.advance(at(8ms), {});
    EXPECT_EQ(gate.rung(at(hold)), 1u);
    EXPECT_EQ(gate.rung(at(hold + 8ms)), 0u);
  }
}

TEST(ReleaseGate, KeepsTheDeadlineThroughOutagesThatComeAsOftenAsTheyArePaidOff) {
  const Timing timing;
  BusyGuest guest(timing);
  for (int outage = 0; outage < 400; ++outage) {
    const VirtualTime began = guest.now;
    guest.run_for(timing.slip_refill, stalling(began, 300ms));
    ASSERT_EQ(guest.waits.at(began + 1s), 0ns);
  }
  EXPECT_EQ(guest.budget.slips(), 400u);
}

TEST(ReleaseGate, KeepsItsRungUntilItOwesNoMoreThanItsBurst) {
  const Timing timing{.slip_burst = 1};
  BusyGuest guest(timing);
  for (int slip = 0; slip < 3; ++slip) guest.budget.charge(SlipKind::kUpgrade, guest.now);
  guest.run_for(3 * timing.slip_refill, stalling(guest.now, 10ms));
  EXPECT_EQ(guest.last_wait(), 16ms);
  guest.run_for(timing.tick, late_by(0ms));
  EXPECT_EQ(guest.last_wait(), 0ns);
}

TEST(ReleaseGate, SkipsTheTriesThatADebtHasRuledOutSinceTheSlipBegan) {
  SlipBudget budget({}, {});
  LeakMeter meter({});
  ReleaseGate gate({}, budget, SlipKind::kLateStep, &meter);
  gate.advance(at(0ms), {.settled = at(0ms)});
  meter.owe_at_least(at(kMostLeakDebt));
  EXPECT_LT(gate.advance(at(8ms), {}), at(0ms));
  EXPECT_EQ(gate.next_try(at(8ms), {}), at(2048ms));
}

TEST(ReleaseGate, KeepsHostsThatAreUnderTwoSecondsLateWithinTheBudget) {
  for (unsigned trial = 0; trial < 40; ++trial) {
    const unsigned seed = trial / 2;
    const Duration tick = trial % 2 == 0 ? 5ms : Timing{}.tick;
    const Timing timing{.tick = tick, .slip_burst = 5, .slip_refill = 20s};
    std::minstd_rand random(seed);
    BusyGuest guest(timing);
    while (guest.now < at(10min)) {
      const Duration stall = 1ms * (1 << random() % (5 + seed % 8));
      guest.run_for(stall + tick * (random() % 8), stalling(guest.now, stall));
      ASSERT_LE(guest.budget.slips(),
                5 + top_rung(timing) + guest.now.time_since_epoch() / timing.slip_refill);
    }
  }
}

// A guest is never stopped for its slips, so hosts that go down can add a slip and its end.
TEST(ReleaseGate, LetsAnyAttackerPastTheBudgetOnlyByTwoSlipsForEachOutage) {
  for (unsigned trial = 0; trial < 40; ++trial) {
    const unsigned seed = trial / 2;
    const Duration tick = trial % 2 == 0 ? 5ms : Timing{}.tick;
    const Timing timing{.tick = tick, .slip_burst = 5, .slip_refill = 20s};
    std::minstd_rand random(seed);
    BusyGuest guest(timing);
    for (unsigned outages = 0; guest.now < at(10min);) {
      const Duration stall = 1ms * (1 << random() % (5 + seed % 9));
      outages += stall > wait_on(timing, top_rung(timing));
      guest.run_for(stall + tick * (random() % 8), stalling(guest.now, stall));
      const auto refills = guest.now.time_since_epoch() / timing.slip_refill;
      ASSERT_LE(guest.budget.slips(), 5 + top_rung(timing) + refills + 2 * outages);
    }
  }
}

// The attacker makes any try below the top rung find one copy, by a chance that the seed sets.
TEST(ReleaseGate, KeepsAnyOneHostWithinTheChargesThatTheBoundCounts) {
  for (unsigned seed = 0; seed < 30; seed += 3) {
    SlipBudget budget({}, {});
    LeakMeter meter({});
    ReleaseGate gate({}, budget, SlipKind::kLateStep, &meter);
    std::minstd_rand random(seed);
    for (VirtualTime now; now < at(1h); now += Timing{}.tick) {
      const bool was_slipping = gate.is_slipping();
      const unsigned one_in = was_slipping ? 1 + seed % 4 : 1 << seed / 2;
      const bool is_late = gate.rung(now) < top_rung({}) && random() % one_in == 0;
      gate.advance(now, {.settled = is_late ? VirtualTime::min() : VirtualTime::max()});
      if (!gate.last_try()) continue;
      if (is_late && !was_slipping) {
        ASSERT_LE(
            meter.count(now).half_bits,
            (time_to_pay_off(kDebtBands.back().bits) + now.time_since_epoch()) / kToPayOffHalfABit);
      }
      meter.on_try(LeakQuestion::kStep, is_late ? 1 : 2, now, gate.last_try()->rung);
    }
  }
}

}  // namespace
}  // namespace tercet::protocol
