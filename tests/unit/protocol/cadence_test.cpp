#include "protocol/cadence.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

constexpr Timing kTiming{.tick = 2ms, .quiet_tick = 6ms, .delay = 4ms};

// Steps through every tick of `span`, and returns the turns among them.
int count_turns(Cadence& cadence, RealTime& now, Duration span, int inputs_per_tick) {
  int turns = 0;
  for (const RealTime end = now + span; now < end; now += kTiming.tick) {
    const RealTime anchor_before = cadence.anchor();
    cadence.advance(now);
    for (int i = 0; i < inputs_per_tick; ++i) cadence.count_input();
    EXPECT_GE(cadence.anchor(), anchor_before);
    if (cadence.last_turn() != now) continue;
    EXPECT_EQ(cadence.first_turn_from(now), now);
    EXPECT_GT(cadence.anchor(), anchor_before) << "an empty entry could have taken this anchor";
    ++turns;
  }
  return turns;
}

TEST(Cadence, FollowsTheGuestsOwnRateAndNeverReusesAnAnchor) {
  Cadence cadence(kTiming);
  RealTime now(1200ms);
  EXPECT_EQ(count_turns(cadence, now, 600ms, 1), 100);
  EXPECT_EQ(cadence.delay(), 10ms);

  count_turns(cadence, now, 240ms, 10);
  EXPECT_EQ(count_turns(cadence, now, 600ms, 10), 300);
  EXPECT_EQ(cadence.delay(), 4ms);
  EXPECT_EQ(count_turns(cadence, now, 600ms, 5), 300) << "between the thresholds it stays";

  count_turns(cadence, now, 240ms, 0);
  EXPECT_EQ(count_turns(cadence, now, 600ms, 5), 100);
}

TEST(Cadence, IsFixedForTheControls) {
  Cadence cadence({.rule = TimingRule::kPaper});
  RealTime now(1200ms);
  EXPECT_EQ(count_turns(cadence, now, 600ms, 0), 300);
}

}  // namespace
}  // namespace tercet::protocol
