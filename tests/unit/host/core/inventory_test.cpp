#include "host/core/inventory.h"

#include <gmock/gmock.h>

#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

TEST(Inventory, RemovesTheSnapshotsThatACrashLeftHalfReceived) {
  constexpr GuestId kGuest{7};
  const Delta state{.core = "core", .pages = {0}, .data = Bytes(kPageSize, 'x')};
  sim::FakeDisk disk;
  ASSERT_TRUE(storage::SnapshotFile::open(disk, kGuest).value()->advance({2}, {&state, 1}));
  for (size_t track = 0; track < storage::SnapshotWriter::kTracks; ++track) {
    ASSERT_TRUE(storage::SnapshotWriter::create(disk, kGuest, track).value()->add(state));
  }

  sim::World world;
  sim::Process process(world, "h1");
  GroupLog log(process.loop, 1 << 20, {});
  Inventory inventory(process.loop, disk, log, {});
  ASSERT_TRUE(inventory.read_disk());
  EXPECT_THAT(disk.list().value(),
              testing::Each(testing::Not(testing::AnyOf(testing::StartsWith("incoming-"),
                                                        testing::StartsWith("rival-")))));
  EXPECT_EQ(inventory.snapshots_of(kGuest)->checkpoint().index, 2);
}

}  // namespace
}  // namespace tercet::host
