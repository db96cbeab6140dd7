#include "protocol/follower/durable_log.h"

#include <gmock/gmock.h>

#include "fake_disk.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

using Span = std::pair<Index, Index>;

Span span_of(const FollowerLog& log) { return {log.first(), log.last()}; }

class DurableLogTest : public testing::Test {
 protected:
  DurableLogTest() { log.start_from(Checkpoint{}); }

  void append(size_t count, Epoch epoch = {1}, size_t bytes = 0) {
    const SharedBytes inputs(Bytes(bytes, 'x'));
    for (; count > 0; --count) {
      log.append({.index = log.entries().last() + 1, .epoch = epoch, .inputs = inputs}, {});
    }
  }
  void sync() { log.on_synced(disk.last_ticket()); }

  FakeDisk disk;
  DurableLog log{{}, disk};
};

TEST_F(DurableLogTest, AnEntryIsSyncedWithItsTicketAndNoSooner) {
  append(2);
  const Ticket second = disk.last_ticket();
  append(1);
  EXPECT_EQ(log.synced(), 0u);
  log.on_synced(second);
  EXPECT_EQ(log.synced(), 2u);
}

TEST_F(DurableLogTest, AReplacedEntryNeedsASyncOfItsOwn) {
  append(3);
  sync();
  const Ticket before = disk.last_ticket();
  log.follow(1, 2);
  append(1, {2});
  log.on_synced(before);
  EXPECT_EQ(log.synced(), 1u);
  EXPECT_EQ(span_of(disk.read_back()), Span(1, 2));
  EXPECT_EQ(disk.read_back()[2].epoch, Epoch{2});
}

TEST_F(DurableLogTest, ItsStatusNamesTheFirstEntryOfEachEpoch) {
  EXPECT_TRUE(log.status().blank());
  append(2, {1});
  append(3, {4});
  EXPECT_THAT(log.status().runs,
              testing::ElementsAre(trace::EntryId{1, {1}}, trace::EntryId{3, {4}}));
  EXPECT_EQ(log.status().last, 5u);
}

TEST_F(DurableLogTest, AfterARestartItIsSyncedAndWholeButNotIntact) {
  append(2);
  log.write_proposal({2, at(7ms)});
  log.mark_intact();
  EXPECT_TRUE(log.status().intact);

  const DurableLog restarted(disk.read_back(), disk);
  EXPECT_EQ(restarted.synced(), 2u);
  EXPECT_EQ(restarted.entries().note(2).proposal, at(7ms));
  EXPECT_TRUE(restarted.status().whole);
  EXPECT_FALSE(restarted.status().intact);
}

TEST_F(DurableLogTest, AnEmptyDiskIsWholeOnlyOnceItIsFilledToWhereTheLogEnded) {
  log.follow(0, 3);
  append(2);
  EXPECT_FALSE(log.status().whole);
  EXPECT_FALSE(disk.read_back().whole);
  append(1);
  EXPECT_TRUE(log.status().whole);
  EXPECT_TRUE(disk.read_back().whole);
}

TEST_F(DurableLogTest, ALogThatLacksNothingIsWholeWithNoFurtherEntry) {
  log.follow(0, 3);
  append(2);
  log.follow(2, 2);
  EXPECT_TRUE(log.status().whole);
  EXPECT_TRUE(disk.read_back().whole);
}

TEST_F(DurableLogTest, ItsOwnSnapshotCutsItAndWritesNothing) {
  append(5);
  log.mark_intact();
  const Ticket written = disk.last_ticket();
  log.start_from({3, {1}});
  EXPECT_EQ(span_of(log.entries()), Span(3, 5));
  EXPECT_TRUE(log.status().intact);
  EXPECT_EQ(disk.last_ticket(), written);
}

TEST_F(DurableLogTest, ASnapshotOfAnotherHistoryEmptiesItOnDiskToo) {
  append(5);
  log.mark_intact();
  log.start_from({3, {2}});
  EXPECT_EQ(span_of(log.entries()), Span(3, 2));
  EXPECT_EQ(log.synced(), 2u);
  EXPECT_FALSE(log.status().intact);
  EXPECT_TRUE(disk.read_back().empty());
}

TEST_F(DurableLogTest, ALaterSnapshotKeepsItWholeAndAnEarlierOneDoesNot) {
  append(2);
  log.start_from({9, {1}});
  EXPECT_TRUE(disk.read_back().whole);
  log.start_from({4, {1}});
  EXPECT_FALSE(log.status().whole);
  EXPECT_FALSE(disk.read_back().whole);
}

TEST_F(DurableLogTest, FollowsOnlyFromBetweenItsSnapshotAndItsEnd) {
  append(5);
  log.start_from({3, {1}});
  EXPECT_FALSE(log.can_follow(1));
  EXPECT_TRUE(log.can_follow(2));
  EXPECT_TRUE(log.can_follow(5));
  EXPECT_FALSE(log.can_follow(6));
}

TEST_F(DurableLogTest, WithoutItsSnapshotItCannotFollowButStillVouchesForItsEntries) {
  append(2);
  log.mark_intact();
  log.lose_snapshot();
  EXPECT_FALSE(log.can_follow(2));
  EXPECT_TRUE(log.status().intact);
  log.give_up();
  EXPECT_FALSE(log.status().intact);
}

TEST_F(DurableLogTest, IsReadInBoundedPiecesFromWhereItStarts) {
  append(5, {1}, 3 << 20);
  log.start_from({2, {1}});
  const Fetched fetched = log.read_from(0);
  ASSERT_EQ(fetched.entries.size(), 2u);
  EXPECT_EQ(fetched.entries[0].index, 2u);
  EXPECT_TRUE(log.read_from(6).entries.empty());
}

TEST_F(DurableLogTest, ACheckpointOrARewriteReleasesOlderWrites) {
  EXPECT_EQ(log.oldest_ticket(), std::nullopt);
  append(3);
  log.write_proposal({3, at(7ms)});
  EXPECT_EQ(log.oldest_ticket(), 1u);
  log.drop_spare_before(2);
  log.start_from({2, {1}});
  EXPECT_EQ(log.oldest_ticket(), 2u);

  const Ticket before = disk.last_ticket();
  log.rewrite();
  EXPECT_GT(log.oldest_ticket(), before);
  EXPECT_EQ(span_of(disk.read_back()), Span(2, 3));
  EXPECT_EQ(disk.read_back().note(3).proposal, at(7ms));
}

TEST_F(DurableLogTest, KeepsWhatItCutsUntilItIsToldToDropThat) {
  append(3);
  log.drop_spare_before(2);
  log.start_from({2, {1}});
  log.append({.index = 4, .epoch = {1}, .parked = {1}}, {});
  log.start_from({4, {1}});
  EXPECT_EQ(span_of(log.entries()), Span(4, 4));
  EXPECT_EQ(log.oldest_ticket(), 2u);
  EXPECT_EQ(log.weight(), 3 * sizeof(Entry));

  log.rewrite();
  DurableLog restarted(disk.read_back(), disk);
  restarted.start_from({4, {1}});
  const Fetched earlier = restarted.read_before(5);
  ASSERT_EQ(earlier.entries.size(), 3u);
  EXPECT_EQ(earlier.entries.front().index, 2u);
  for (const Index before : {0, 1, 2, 9}) EXPECT_TRUE(log.read_before(before).entries.empty());

  append(1);
  log.drop_spare_before(5);
  log.start_from({5, {1}});
  EXPECT_TRUE(log.read_before(5).entries.empty());
  EXPECT_EQ(log.weight(), sizeof(Entry));
}

}  // namespace
}  // namespace tercet::protocol
