#include "protocol/sequencer/calendar_vote.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

constexpr WallTime kRight(1000h);
constexpr WallTime kAhead = kRight + 48h;
constexpr WallTime kBehind = kRight - 48h;

TEST(CalendarVote, OneMachineCanNeitherMoveTheCalendarNorKeepItWrong) {
  for (const WallTime wrong : {kAhead, kBehind}) {
    const CalendarVote vote{{"a", wrong}, {{"a", wrong}, {"b", kRight}, {"c", kRight}}};
    EXPECT_EQ(vote.outcome(kRight), kRight);
    EXPECT_EQ(vote.outcome(wrong), kRight);
  }
}

TEST(CalendarVote, AGatewayOnAMachineOfItsOwnCannotMoveItThoughASeatIsSilent) {
  const CalendarVote vote{{"g", kAhead}, {{"a", kRight}, {"b", kRight + 1s}, {"c", std::nullopt}}};
  EXPECT_EQ(vote.outcome(kRight), kRight);
  EXPECT_LE(vote.outcome(kBehind), kRight + 1s);
}

TEST(CalendarVote, HostsThatShareAMachineShareItsVote) {
  const CalendarVote vote{{"c", kRight}, {{"a", kAhead}, {"a", kAhead}, {"b", kRight}}};
  EXPECT_EQ(vote.outcome(kAhead), kRight);
}

TEST(CalendarVote, TwoMachinesMoveItOnlyAsFarAsBothAgree) {
  const CalendarVote vote{{"a", kAhead}, {{"a", kAhead}, {"a", kAhead}, {"b", kRight}}};
  EXPECT_EQ(vote.outcome(kRight), kRight);
  EXPECT_EQ(vote.outcome(kBehind), kRight);
}

TEST(CalendarVote, AMachineIsNoMajorityBecauseTheOthersAreSilent) {
  const CalendarVote vote{{"a", kAhead}, {{"a", kAhead}, {"a", kAhead}, {"b", std::nullopt}}};
  EXPECT_EQ(vote.outcome(kRight), kRight);
}

TEST(CalendarVote, AnOnlyMachineIsFollowedEitherWay) {
  const CalendarVote vote{{"a", kRight}, {{"a", kRight}, {"a", kRight}, {"a", std::nullopt}}};
  EXPECT_EQ(vote.outcome(kAhead), kRight);
  EXPECT_EQ(vote.outcome(kBehind), kRight);
}

}  // namespace
}  // namespace tercet::protocol
