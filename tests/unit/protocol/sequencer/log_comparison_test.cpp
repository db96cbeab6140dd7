#include "protocol/replication/log_comparison.h"

#include <gtest/gtest.h>

#include <array>

#include "protocol/replication/sequencer_log.h"

namespace tercet::protocol {
namespace {

// Entries from `first` on, of these epochs.
SequencerLog log_of(Index first, std::initializer_list<uint64_t> epochs) {
  SequencerLog log;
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

bool cover_three_seats(const std::vector<LogStatus>& statuses) {
  LogsRead read;
  for (Slot slot = 0; slot < statuses.size(); ++slot) read.add(slot, statuses[slot]);
  return covers_all_saved(read, Quorum{0b111});
}

TEST(LogComparison, NeedsTwoIntactSeatsOrAllThree) {
  const LogStatus intact = status({{1, Epoch{1}}}, 5, true);
  const LogStatus restarted = status({{1, Epoch{1}}}, 5);
  const LogStatus wiped = status({}, 0);
  EXPECT_TRUE(cover_three_seats({intact, intact}));
  EXPECT_FALSE(cover_three_seats({intact, restarted}));
  EXPECT_TRUE(cover_three_seats({restarted, restarted, wiped}));
  EXPECT_FALSE(cover_three_seats({intact, wiped, wiped}));
}

TEST(LogComparison, AWipedDiskCountsOnlyOnceItIsFullAgain) {
  const LogStatus laggard = status({{1, Epoch{1}}}, 5);
  LogStatus half_filled = status({{1, Epoch{1}}}, 3);
  half_filled.whole = false;
  EXPECT_FALSE(cover_three_seats({laggard, half_filled, status({}, 0)}));
}

TEST(LogComparison, ASeatWhoseSnapshotHasJustReplacedItsLogHasLostNothing) {
  const LogStatus installed{.stored = Checkpoint{8, Epoch{1}}, .last = 7, .whole = true};
  EXPECT_TRUE(cover_three_seats({status({{8, Epoch{1}}}, 9), installed, status({}, 0)}));
}

TEST(LogComparison, PrefersALaterEpochToALongerLog) {
  EXPECT_TRUE(less_advanced(status({{1, Epoch{1}}}, 9), status({{1, Epoch{1}}, {4, Epoch{2}}}, 4)));
}

TEST(LogComparison, KeepsWhatASeatSharesWithTheAdoptedLog) {
  EXPECT_EQ(common_prefix(status({{1, Epoch{1}}}, 9), log_of(1, {1, 1, 1, 2})), 3u);
  EXPECT_EQ(common_prefix(status({}, 0), log_of(1, {1, 1})), 0u);
}

TEST(LogComparison, ASeatFromBeforeTheLogNeedsASnapshot) {
  EXPECT_FALSE(common_prefix(status({{1, Epoch{1}}}, 3), log_of(8, {1, 1})));
}

}  // namespace
}  // namespace tercet::protocol
