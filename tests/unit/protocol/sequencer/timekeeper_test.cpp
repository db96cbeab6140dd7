#include "protocol/sequencer/timekeeper.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

// The log ends at 10 s, and every calendar says that the guest is 12 s old.
Duration measured_age(const std::vector<VirtualTime>& readings) {
  constexpr WallTime kBorn(1000h);
  const CalendarVote vote{{"g", kBorn + 12s}, {{"a", kBorn + 12s}, {"b", kBorn + 12s}}};
  Timekeeper timekeeper(kBorn);
  Entry first{.anchor = timekeeper.resume(at(10s), readings, vote, RealTime{}), .checkpoint = true};
  timekeeper.set_clocks(first, vote, first.anchor.time_since_epoch());
  return first.clocks.value().measured(first.anchor);
}

TEST(Timekeeper, AgesKeysByWhatSeatsHaveMeasured) {
  EXPECT_EQ(measured_age({at(12s)}), 12s);
  EXPECT_EQ(measured_age({}), 10s);
}

TEST(Timekeeper, CountsASleepThatOnlyCalendarsHaveSeenInTheAgeOfWhatCameBeforeIt) {
  const WallTime born(1000h);
  Timekeeper timekeeper(born), successor(born);
  Entry entry{.anchor = at(10s)};
  timekeeper.set_clocks(entry, {.gateway = {"m1", born + 48h + 10s}}, 10s);
  successor.note(entry);
  for (const Timekeeper& each : {timekeeper, successor}) {
    EXPECT_EQ(each.time_between(at(9s), at(12s)), 48h + 3s);
    EXPECT_EQ(each.time_between(at(11s), at(12s)), 1s);
  }
}

TEST(Timekeeper, TakesTheSettingWithWhichALogStartsForNoSleep) {
  const WallTime born(1000h);
  Timekeeper timekeeper(born);
  Entry first{.anchor = at(10s), .checkpoint = true};
  first.clocks = {born + 48h};
  timekeeper.note(first);
  EXPECT_EQ(timekeeper.time_between(at(9s), at(12s)), 3s);
}

// It would jump ahead at the next restore, and timers would then fire early.
TEST(Timekeeper, LeavesNoCalendarBehindAfterASlowStart) {
  const WallTime born(1000h);
  for (const Duration took : {100ms, 2700ms, 9000ms}) {
    Timekeeper timekeeper(born);
    Entry entry{.anchor = timekeeper.start(born + took), .checkpoint = true};
    timekeeper.set_clocks(entry, {.gateway = {"m1", born + took}}, entry.anchor.time_since_epoch());
    EXPECT_EQ(entry.clocks.value().calendar(entry.anchor), born + took);
  }
}

TEST(Timekeeper, NorIfTheVoteFindsAStartALittleShorterThanTheGatewayDid) {
  const WallTime born(1000h), voted = born + 2999ms;
  Timekeeper timekeeper(born);
  Entry entry{.anchor = timekeeper.start(born + 3003ms), .checkpoint = true};
  timekeeper.set_clocks(entry, {.gateway = {"m1", voted}}, entry.anchor.time_since_epoch());
  EXPECT_EQ(entry.clocks.value().calendar(entry.anchor), voted);
}

TEST(Timekeeper, LetsNoSingleSeatAgeTheKeysByADay) {
  EXPECT_EQ(measured_age({at(12s), at(25h)}), 12s);
  EXPECT_EQ(measured_age({at(25h)}), 10s);
}

}  // namespace
}  // namespace tercet::protocol
