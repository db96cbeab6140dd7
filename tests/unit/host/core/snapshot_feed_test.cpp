#include "host/snapshots/snapshot_feed.h"

#include <gmock/gmock.h>

#include "sim/fakes/disk.h"
#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

constexpr size_t kCoreSize = 100 * kPageSize;

class SnapshotFeedTest : public testing::TestWithParam<size_t> {
 protected:
  // Page 0 is in every one, and the page of its own index in no other.
  void pass(Index checkpoint) {
    const char mark = static_cast<char>(checkpoint);
    feed.add(
        {checkpoint,
         {{.pages = {0, static_cast<PageId>(checkpoint)}, .data = Bytes(2 * kPageSize, mark)}}});
    feed.add({checkpoint, {{.core = Bytes(kCoreSize, mark)}}});
    settle();
  }
  void agree(Index checkpoint) {
    feed.store({checkpoint}, [this, checkpoint] { stored.push_back(checkpoint); });
    settle();
    if (!stored.empty()) expect_state_at(stored.back());
  }
  void settle() {
    world.scheduler.run_until([&] { return !store->is_busy(); });
  }
  void expect_state_at(Index checkpoint) {
    storage::SnapshotReader reader = store->reader().value();
    EXPECT_EQ(reader.checkpoint().index, checkpoint);
    Bytes core, marks;
    while (const auto piece = reader.next().value()) {
      core += piece->core;
      for (size_t at = 0; at < piece->data.size(); at += kPageSize) marks += piece->data[at];
    }
    Bytes expected(1, static_cast<char>(checkpoint));
    for (Index each = 2; each <= checkpoint; ++each) expected += static_cast<char>(each);
    EXPECT_EQ(marks, expected);
    EXPECT_TRUE(core == Bytes(kCoreSize, static_cast<char>(checkpoint)));
  }

  sim::World world;
  sim::Process process{world, "h1"};
  sim::FakeDisk disk;
  std::shared_ptr<SnapshotStore> store =
      std::make_shared<SnapshotStore>(process.loop, disk, GuestId{1}, nullptr);
  SnapshotFeed feed{*store, GetParam(), [](const Result<>& written) { EXPECT_TRUE(written); }};
  std::vector<Index> stored;
};

TEST_P(SnapshotFeedTest, HoldsAndWritesOnlyAFewOfManyCheckpoints) {
  for (Index checkpoint = 2; checkpoint <= 30; ++checkpoint) pass(checkpoint);
  EXPECT_LT(feed.held(), 4 * kCoreSize);
  agree(30);
  EXPECT_THAT(stored, testing::ElementsAre(30));
  EXPECT_LT(disk.bytes_used(), 2 * kCoreSize);
}

TEST_P(SnapshotFeedTest, StoresNowAndThenThoughEveryAgreementComesLate) {
  for (Index checkpoint = 2; checkpoint <= 40; ++checkpoint) {
    pass(checkpoint);
    if (checkpoint > 8) agree(checkpoint - 6);
  }
  EXPECT_GE(stored.size(), 4);
  for (Index checkpoint = 35; checkpoint <= 40; ++checkpoint) agree(checkpoint);
  EXPECT_EQ(stored.back(), 40);
}

INSTANTIATE_TEST_SUITE_P(StagedOrNot, SnapshotFeedTest, testing::Values(kPageSize, 1 << 30));

}  // namespace
}  // namespace tercet::host
