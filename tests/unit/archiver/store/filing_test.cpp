// Large batches go straight to their guest's own file, and the journal only refers to them.
#include <gtest/gtest.h>

#include "archiver/store/archive_store.h"
#include "common/base/codec.h"
#include "sim/fakes/world.h"

namespace tercet::archive {
namespace {

constexpr GuestId kBusy{1}, kQuiet{2};

// Each entry is a batch of its own, whose content tells its guest, its index and its size.
class FiledArchive {
 public:
  explicit FiledArchive(uint64_t seed = 0, bool has_met_its_peers = true)
      : disk(sim::Random(seed)) {
    open();
    if (has_met_its_peers) store->record(SetPeers{"set", 1, {}});
    for (const GuestId id : {kBusy, kQuiet}) store->record(BeginRun{1, {.id = id}, 1, 1});
    world.scheduler.run_for(1s);
  }

  void open() {
    store.reset();
    process.emplace(world, "a1");
    process->loop.pace.bulk = 20ms;
    const ArchiveStore::Options options{
        .key = "key", .journal_size = 1 << 20, .least_filed = kLargeBatch};
    store = ArchiveStore::open(process->loop, disk, options).value();
  }

  void lose_power() {
    store.reset();
    process.reset();
    disk.lose_power();
    open();
    for (auto& [id, batches] : sent) batches.resize(run_of(id).last);
  }

  const LogRun& run_of(GuestId id) const { return store->catalog().find(id)->runs.back(); }

  void append(GuestId id, size_t size) {
    const Index index = run_of(id).last + 1;
    Bytes& content = sent[id].emplace_back(encode(id, index, ++appends_));
    content.resize(size, 'x');
    store->record(AppendEntries{
        id, {.first = index, .last = index, .packed = {.bytes = SharedBytes(content)}}});
    store->when_journaled(id,
                          [this, id, index] { confirmed[id] = std::max(confirmed[id], index); });
  }

  std::vector<Bytes> close_and_read(GuestId id) {
    bool is_closed = false;
    store->when_closed([&] { is_closed = true; });
    EXPECT_TRUE(world.scheduler.run_until([&] { return is_closed; }, 10s));
    std::vector<Bytes> batches;
    for (const ClosedLog& log : run_of(id).logs) {
      EXPECT_TRUE(read_sealed_file(disk, store->key(), log.file, [&](ByteView record) {
        batches.emplace_back(decode<PackedEntries>(record).value().bytes.view());
      }));
    }
    return batches;
  }

  uint64_t bytes_in(std::string_view prefix) const {
    uint64_t bytes = 0;
    for (const auto& [name, content] : disk.image())
      bytes += name.starts_with(prefix) ? content.find_last_not_of('\0') + 1 : 0;
    return bytes;
  }

  sim::World world;
  sim::FakeDisk disk;
  std::optional<sim::Process> process;
  std::unique_ptr<ArchiveStore> store;
  std::map<GuestId, std::vector<Bytes>> sent;
  std::map<GuestId, Index> confirmed;

 private:
  uint64_t appends_ = 0;
};

TEST(Filing, ALargeBatchIsWrittenOnce) {
  FiledArchive archive;
  for (int batch = 0; batch < 20; ++batch) {
    archive.append(kBusy, kLargeBatch);
    archive.world.scheduler.run_for(100ms);
  }
  EXPECT_EQ(archive.confirmed[kBusy], 20u);
  EXPECT_LT(archive.bytes_in("log-"), kLargeBatch);
  EXPECT_EQ(archive.close_and_read(kBusy), archive.sent[kBusy]);
  EXPECT_LT(archive.bytes_in("entries-"), 21 * kLargeBatch);
}

TEST(Filing, ASlowFileDelaysNeitherAnotherGuestNorAHurriedBatch) {
  FiledArchive archive;
  archive.process->loop.pace.bulk = 1000h;
  archive.append(kBusy, kLargeBatch);
  archive.append(kQuiet, 100);
  archive.world.scheduler.run_for(100ms);
  EXPECT_EQ(archive.confirmed[kQuiet], 1u);
  EXPECT_EQ(archive.confirmed[kBusy], 0u);
  archive.store->hurry(kBusy);
  archive.world.scheduler.run_for(100ms);
  EXPECT_EQ(archive.confirmed[kBusy], 1u);
}

TEST(Filing, ABacklogIsWrittenOnceThoughAnotherChangeMustFollowIt) {
  FiledArchive archive;
  archive.process->loop.pace.bulk = 1000h;
  for (int batch = 0; batch < 10; ++batch) {
    archive.append(kBusy, kLargeBatch);
    archive.world.scheduler.run_for(10ms);
  }
  archive.store->record(EndRun{kQuiet});
  archive.world.scheduler.run_for(100ms);
  EXPECT_EQ(archive.confirmed[kBusy], 10u);
  EXPECT_LT(archive.bytes_in("log-"), kLargeBatch);

  archive.lose_power();
  EXPECT_FALSE(archive.store->was_damaged());
  EXPECT_EQ(archive.run_of(kBusy).last, 10u);
  EXPECT_TRUE(archive.close_and_read(kBusy) == archive.sent[kBusy]);
}

TEST(Filing, ManyBusyGuestsTakeTurnsSoOtherWorkDoesNotWaitForThemAll) {
  constexpr uint64_t kFirst = 10, kGuests = 24;
  FiledArchive archive;
  for (uint64_t number = kFirst; number < kFirst + kGuests; ++number)
    archive.store->record(BeginRun{1, {.id = GuestId{number}}, 1, 1});
  archive.process->loop.pace.bulk = 1s;
  for (uint64_t number = kFirst; number < kFirst + kGuests; ++number)
    archive.append(GuestId{number}, kLargeBatch);
  archive.world.scheduler.run_for(1ms);

  bool has_run = false;
  archive.process->loop.offload(
      Lane::kBulk, [] {}, [&] { has_run = true; });
  ASSERT_TRUE(archive.world.scheduler.run_until([&] { return has_run; }, 20s));
  EXPECT_LT(archive.confirmed.size(), kGuests / 2);

  archive.world.scheduler.run_for(20s);
  EXPECT_EQ(archive.confirmed.size(), kGuests);
  EXPECT_LT(archive.bytes_in("log-"), kLargeBatch);
}

TEST(Filing, AFolderThatTheLastReleaseMayReadHasAllInItsJournal) {
  FiledArchive archive(0, /*has_met_its_peers=*/false);
  archive.append(kBusy, kLargeBatch);
  archive.world.scheduler.run_for(1s);
  EXPECT_EQ(archive.bytes_in("entries-"), 0u);
  EXPECT_EQ(archive.confirmed[kBusy], 1u);
}

TEST(Filing, AnArchiveThatLacksAFiledBatchStopsVouching) {
  for (const bool is_missing : {false, true}) {
    FiledArchive archive;
    archive.append(kBusy, kLargeBatch);
    archive.append(kBusy, kLargeBatch);
    archive.world.scheduler.run_for(1s);
    const std::string file = archive.run_of(kBusy).open.file + std::string(kUnfinishedSuffix);
    archive.disk.rot(file, kLargeBatch * 3 / 2);
    if (is_missing) {
      ASSERT_TRUE(archive.disk.remove(file) && archive.disk.sync_names());
    }
    archive.lose_power();
    EXPECT_TRUE(archive.store->was_damaged());
    EXPECT_TRUE(archive.run_of(kBusy).is_copy);
    EXPECT_EQ(archive.run_of(kBusy).last, is_missing ? 0u : 1u);
    archive.lose_power();
    EXPECT_EQ(archive.close_and_read(kBusy), archive.sent[kBusy]);
  }
}

// Half of the seeds have slow files, so that backlogs form. From seed 60 on, single logs are
// closed.
TEST(Filing, WhatWasConfirmedOutlastsAnyLossOfPower) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    FiledArchive archive(seed);
    for (int step = 0; step < 100; ++step) {
      if (seed % 60 >= 30) archive.process->loop.pace.bulk = 200ms;
      const GuestId id = random.percent(70) ? kBusy : kQuiet;
      archive.append(id, random.percent(70) ? kLargeBatch : 100);
      if (random.percent(10)) archive.store->hurry(id);
      if (random.percent(5)) archive.store->record(EndRun{id});
      if (random.percent(5)) archive.store->when_closed([] {});
      if (seed >= 60 && random.percent(15)) archive.store->when_closed(id, [] {});
      if (random.percent(70)) archive.world.scheduler.run_for(random.spread(100us, 60ms));
      if (!random.percent(8)) continue;
      archive.lose_power();
      ASSERT_FALSE(archive.store->was_damaged());
      for (const auto& [each, index] : archive.confirmed)
        ASSERT_GE(archive.run_of(each).last, index);
    }
    for (const GuestId id : {kBusy, kQuiet})
      ASSERT_TRUE(archive.close_and_read(id) == archive.sent[id]);
    for (const auto& [name, content] : archive.disk.image())
      EXPECT_FALSE(name.ends_with(kUnfinishedSuffix)) << name;
  }
}

}  // namespace
}  // namespace tercet::archive
