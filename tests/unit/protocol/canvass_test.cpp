#include "protocol/canvass.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

TEST(Canvass, PollsOnlyAfterALull) {
  Canvass canvass({.tick = 5ms, .grace = 25ms});
  EXPECT_TRUE(canvass.needs_poll(RealTime(100ms)));
  EXPECT_FALSE(canvass.needs_poll(RealTime(105ms)));
  EXPECT_FALSE(canvass.needs_poll(RealTime(125ms)));
  EXPECT_TRUE(canvass.needs_poll(RealTime(150ms)));
}

TEST(Canvass, MakesNoInputWaitForTwoPolls) {
  Canvass canvass({.tick = 5ms, .grace = 25ms});
  EXPECT_TRUE(canvass.needs_poll(RealTime(100ms)));
  EXPECT_FALSE(canvass.needs_poll(RealTime(200ms)));
}

TEST(Canvass, NeverPollsWhereNoOffersAreTaken) {
  for (const Timing timing : {Timing{.rule = TimingRule::kPaper}, Timing{.rule = TimingRule::kNone},
                              Timing{.tick = 5ms, .grace = 9ms}}) {
    EXPECT_FALSE(Canvass(timing).needs_poll(RealTime(100ms)));
  }
}

}  // namespace
}  // namespace tercet::protocol
