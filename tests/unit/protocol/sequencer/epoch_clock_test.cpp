#include "protocol/sequencer/epoch_clock.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

constexpr Timing kTiming{.tick = 5ms, .delay = 750us};
constexpr RealTime kTick{1000s};

EpochClock resumed(Duration time, RealTime now) {
  EpochClock clock(kTiming);
  clock.resume_at(at(time), now);
  return clock;
}

TEST(EpochClock, ResumesAtTheFirstWholeTickThatLeavesRoomForTheDelay) {
  EXPECT_EQ(resumed(14250us, kTick).anchor(kTick), at(15ms));
  EXPECT_EQ(resumed(14251us, kTick).anchor(kTick), at(20ms));
  EXPECT_EQ(resumed(14251us, kTick + 4ms).anchor(kTick + 4ms), at(20ms));
}

TEST(EpochClock, AnAnchorDependsOnTheTickAndNotOnTheMomentInIt) {
  const EpochClock clock = resumed(7s, kTick);
  EXPECT_EQ(clock.anchor(kTick), clock.virtual_time(kTick) + kTiming.delay);
  EXPECT_EQ(clock.anchor(kTick + 5ms - 1ns), clock.anchor(kTick));
  EXPECT_EQ(clock.anchor(kTick + 5ms), clock.anchor(kTick) + 5ms);
}

TEST(EpochClock, FindsTheFirstTickThatReachesAnAnchor) {
  const EpochClock clock = resumed(7s, kTick);
  EXPECT_EQ(clock.tick_for(clock.anchor(kTick)), kTick);
  EXPECT_EQ(clock.tick_for(clock.anchor(kTick) + 1ns), kTick + 5ms);
}

TEST(EpochClock, ConvertsBothWaysWhicheverClockIsAhead) {
  for (const Duration time : {Duration(7s), Duration(24h)}) {
    const EpochClock clock = resumed(time, kTick);
    EXPECT_EQ(clock.real_time(clock.virtual_time(kTick + 1234ns)), kTick + 1234ns);
  }
}

TEST(EpochClock, ResumingAgainForgetsTheEarlierOffset) {
  EpochClock clock = resumed(24h, kTick);
  clock.resume_at(at(7s), kTick);
  EXPECT_EQ(clock.offset(), resumed(7s, kTick).offset());
}

}  // namespace
}  // namespace tercet::protocol
