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

}  // namespace
}  // namespace tercet::host
