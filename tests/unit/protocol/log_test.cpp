#include <gtest/gtest.h>

#include <array>

#include "protocol/follower/apply_cursor.h"
#include "protocol/follower/log_record.h"
#include "protocol/sequencer/log_comparison.h"
#include "times.h"

namespace tercet::protocol {
namespace {

// Entries from `first` on, of these epochs.
FollowerLog log_of(Index first, std::initializer_list<uint64_t> epochs) {
  FollowerLog log;
  log.restart_at(first);
  for (const uint64_t epoch : epochs) log.append({.index = log.last() + 1, .epoch = Epoch{epoch}});
  return log;
}

LogStatus status(std::vector<trace::EntryId> runs, Index last, bool intact = false) {
  const bool whole = !runs.empty();
  return {.stored = Checkpoint{},
          .runs = std::move(runs),
          .last = last,
          .intact = intact,
          .whole = whole};
}

TEST(Recovery, NeedsTwoIntactSeatsOrAllThree) {
  const LogStatus intact = status({{1, Epoch{1}}}, 5, true);
  const LogStatus restarted = status({{1, Epoch{1}}}, 5);
  const LogStatus wiped = status({}, 0);
  EXPECT_TRUE(covers_all_saved(std::array{intact, intact}, 3));
  EXPECT_FALSE(covers_all_saved(std::array{intact, restarted}, 3));
  EXPECT_TRUE(covers_all_saved(std::array{restarted, restarted, wiped}, 3));
  EXPECT_FALSE(covers_all_saved(std::array{intact, wiped, wiped}, 3));
}

TEST(Recovery, AWipedDiskCountsOnlyOnceItIsFullAgain) {
  const LogStatus laggard = status({{1, Epoch{1}}}, 5);
  LogStatus half_filled = status({{1, Epoch{1}}}, 3);
  half_filled.whole = false;
  EXPECT_FALSE(covers_all_saved(std::array{laggard, half_filled, status({}, 0)}, 3));
}

TEST(Recovery, ASeatWhoseSnapshotHasJustReplacedItsLogHasLostNothing) {
  const LogStatus installed{.stored = Checkpoint{8, Epoch{1}}, .last = 7, .whole = true};
  EXPECT_TRUE(
      covers_all_saved(std::array{status({{8, Epoch{1}}}, 9), installed, status({}, 0)}, 3));
}

TEST(Recovery, PrefersALaterEpochToALongerLog) {
  EXPECT_TRUE(less_advanced(status({{1, Epoch{1}}}, 9), status({{1, Epoch{1}}, {4, Epoch{2}}}, 4)));
}

TEST(Recovery, KeepsWhatASeatSharesWithTheAdoptedLog) {
  EXPECT_EQ(common_prefix(status({{1, Epoch{1}}}, 9), log_of(1, {1, 1, 1, 2})), 3u);
  EXPECT_EQ(common_prefix(status({}, 0), log_of(1, {1, 1})), 0u);
}

TEST(Recovery, ASeatFromBeforeTheLogNeedsASnapshot) {
  EXPECT_FALSE(common_prefix(status({{1, Epoch{1}}}, 3), log_of(8, {1, 1})));
}

TEST(Replay, AnEntryVoidsThoseThatItReplacesWithTheirProposals) {
  FollowerLog log = log_of(1, {1, 1, 1});
  ASSERT_TRUE(replay(log, Proposal{2, at(5ms)}, 1));
  ASSERT_TRUE(replay(log, Entry{.index = 2, .epoch = Epoch{2}}, 2));
  EXPECT_EQ(log.last(), 2u);
  EXPECT_FALSE(log.note(2).proposal);
}

TEST(ApplyCursor, TheHorizonWaitsAtTheAnchorOfAnUndecidedBatch) {
  FollowerLog log;
  log.append({.index = 1, .anchor = at(0ms)});
  log.append({.index = 2, .anchor = at(10ms), .inputs = SharedBytes(Bytes("input"))});
  log.append({.index = 3, .anchor = at(12ms)});
  log.append({.index = 4, .anchor = at(14ms), .decisions = {{2, at(40ms)}}});

  ApplyCursor playhead(1, 2ms);
  EXPECT_EQ(playhead.read_to(1, log).horizon, at(2ms));
  const ApplyPlan waiting = playhead.read_to(3, log);
  EXPECT_EQ(waiting.horizon, at(10ms));
  EXPECT_TRUE(waiting.steps.empty());

  const ApplyPlan decided = playhead.read_to(4, log);
  EXPECT_EQ(decided.horizon, at(16ms));
  EXPECT_EQ(std::get<Delivery>(decided.steps.at(0)).time, at(40ms));
}

}  // namespace
}  // namespace tercet::protocol
