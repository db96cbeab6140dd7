#include "host/core/group_log.h"

#include <gtest/gtest.h>

#include "sim/fakes/disk.h"
#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

// A record's length takes one to four bytes, and some blocks begin a segment.
TEST(GroupLog, ReadsBackEncryptedRecordsOfEverySize) {
  constexpr size_t kSizes[] = {0, 1, 100, 16'000, 17'000, 3, 2'000'000, 2'200'000, 40};
  constexpr size_t kSegmentSize = 32 << 10;
  const GuestId guest{1};
  sim::World world;
  sim::Process process{world, "h1"};
  sim::FakeDisk disk;
  GroupLog log{process.loop, kSegmentSize, {.on_synced = [](GroupLog::Ticket) {}}};
  ASSERT_TRUE(log.open(disk));
  log.encrypt(guest);
  Index index = 0;
  for (const size_t size : kSizes) {
    log.write(guest, protocol::Entry{.index = ++index, .inputs = SharedBytes(Bytes(size, 'x'))});
    if (index % 2 == 0) continue;
    log.commit(0);
    world.scheduler.run_until([&] { return !log.is_syncing(); }, 1min);
  }

  const auto found = GroupLog(process.loop, kSegmentSize, {}).open(disk);
  ASSERT_TRUE(found);
  const protocol::FollowerLog& entries = found->at(guest).log;
  ASSERT_EQ(entries.last(), index);
  for (; index > 0; --index)
    EXPECT_TRUE(entries[index].inputs.view() == Bytes(kSizes[index - 1], 'x')) << index;
}

class ARottedSegment : public testing::Test {
 protected:
  static constexpr size_t kSegmentSize = 32 << 10;

  void commit(size_t size) {
    log.write({1}, protocol::Entry{.index = ++index, .inputs = SharedBytes(Bytes(size, 'x'))});
    log.commit(0);
    world.scheduler.run_until([&] { return !log.is_syncing(); }, 1min);
  }
  void write_segments_and_rot_the_first(size_t commits_in_first) {
    ASSERT_TRUE(log.open(disk));
    for (size_t count = 0; count < commits_in_first; ++count) commit(1000);
    commit(kSegmentSize);
    disk.rot(disk.list().value().at(0), 500);
  }
  bool is_found_by_a_round() {
    for (const DiskScrubber::Step& step : log.scrubs([] {})) {
      for (bool is_finished = false; !is_finished;) {
        bool is_done = false;
        step([&](uint64_t, bool finished) { is_done = true, is_finished = finished; });
        world.scheduler.run_until([&] { return is_done; }, 1s);
      }
    }
    return log.is_damaged();
  }

  sim::World world;
  sim::Process process{world, "h1"};
  sim::FakeDisk disk;
  GroupLog log{process.loop, kSegmentSize, {.on_synced = [](GroupLog::Ticket) {}}};
  Index index = 0;
};

TEST_F(ARottedSegment, OfABusyLogIsReadOnlyOnceItHasLastedAPeriod) {
  write_segments_and_rot_the_first(30);
  EXPECT_FALSE(is_found_by_a_round());
  world.scheduler.run_for(DiskScrubber::kPeriod);
  EXPECT_TRUE(is_found_by_a_round());
}

TEST_F(ARottedSegment, ThatHoldsLittleIsReadInTheNextRound) {
  write_segments_and_rot_the_first(2);
  EXPECT_TRUE(is_found_by_a_round());
}

}  // namespace
}  // namespace tercet::host
