#include "protocol/sequencer/epoch_clock.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

constexpr Timing kTiming{.tick = 5ms, .delay = 750us};
constexpr RealTime kSomeTick{1000s};

EpochClock resumed(Duration time, RealTime now) {
  EpochClock clock(kTiming);
  clock.resume_at(at(time), now);
  return clock;
}

TEST(EpochClock, ResumesAtTheFirstWholeTickThatLeavesRoomForTheDelay) {
  EXPECT_EQ(resumed(14250us, kSomeTick).anchor(kSomeTick), at(15ms));
  EXPECT_EQ(resumed(14251us, kSomeTick).anchor(kSomeTick), at(20ms));
  EXPECT_EQ(resumed(14251us, kSomeTick + 4ms).anchor(kSomeTick + 4ms), at(20ms));
}

TEST(EpochClock, AnAnchorDependsOnTheTickAndNotOnTheMomentInIt) {
  const EpochClock clock = resumed(7s, kSomeTick);
  EXPECT_EQ(clock.anchor(kSomeTick), clock.virtual_time(kSomeTick) + kTiming.delay);
  EXPECT_EQ(clock.anchor(kSomeTick + 5ms - 1ns), clock.anchor(kSomeTick));
  EXPECT_EQ(clock.anchor(kSomeTick + 5ms), clock.anchor(kSomeTick) + 5ms);
}

TEST(EpochClock, FindsTheFirstTickThatReachesAnAnchor) {
  const EpochClock clock = resumed(7s, kSomeTick);
  EXPECT_EQ(clock.tick_for(clock.anchor(kSomeTick)), kSomeTick);
  EXPECT_EQ(clock.tick_for(clock.anchor(kSomeTick) + 1ns), kSomeTick + 5ms);
}

TEST(EpochClock, ConvertsBothWaysWhicheverClockIsAhead) {
  for (const Duration time : {Duration(7s), Duration(24h)}) {
    const EpochClock clock = resumed(time, kSomeTick);
    EXPECT_EQ(clock.real_time(clock.virtual_time(kSomeTick + 1234ns)), kSomeTick + 1234ns);
  }
}

TEST(EpochClock, ResumingAgainForgetsTheEarlierOffset) {
  EpochClock clock = resumed(24h, kSomeTick);
  clock.resume_at(at(7s), kSomeTick);
  EXPECT_EQ(clock.offset(), resumed(7s, kSomeTick).offset());
}

}  // namespace
}  // namespace tercet::protocol
