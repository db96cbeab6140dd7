#include "host/storage/snapshot_file.h"

#include <gmock/gmock.h>

#include <map>

#include "host/storage/file_name.h"
#include "host/storage/snapshot_layout.h"
#include "sim/fakes/disk.h"
#include "support/collision.h"

namespace tercet::storage {
namespace {

constexpr GuestId kGuest{7};

struct State {
  void apply(const Delta& delta) {
    if (!delta.core.empty()) core = delta.core;
    for (size_t at = 0; at < delta.pages.size(); ++at) {
      pages[delta.pages[at]] = delta.data.substr(at * kPageSize, kPageSize);
    }
  }
  bool operator==(const State&) const = default;

  Bytes core;
  std::map<PageId, Bytes> pages;
};

Delta make_delta(char mark, PageId first, PageId count) {
  Delta delta{.core = Bytes(100, mark)};
  for (PageId page = first; page < first + count; ++page) {
    delta.pages.push_back(page);
    delta.data += Bytes(kPageSize - 1, mark) + static_cast<char>(page);
  }
  return delta;
}

Result<State> read_all(SnapshotReader& reader) {
  State state;
  while (true) {
    const auto piece = reader.next();
    TERCET_TRY(piece);
    if (!*piece) return state;
    EXPECT_LE((*piece)->data.size(), 1 << 20);
    for (const PageId page : (*piece)->pages) EXPECT_FALSE(state.pages.contains(page));
    state.apply(**piece);
  }
}

class SnapshotFileTest : public testing::Test {
 protected:
  void advance(const Delta& delta) {
    ASSERT_TRUE(file->advance({file->checkpoint().index + 1}, {&delta, 1}));
    state.apply(delta);
  }
  void reopen() { file = SnapshotFile::open(disk, kGuest).value(); }
  bool holds_state() { return read_all(*file->read()).value() == state; }

  sim::FakeDisk disk;
  std::unique_ptr<SnapshotFile> file = SnapshotFile::open(disk, kGuest).value();
  State state;
};

class AForgedRoot : public SnapshotFileTest {
 protected:
  void forge(const std::function<void(SnapshotRoot&)>& change) {
    advance(make_delta('a', 0, 4));
    auto layout =
        SnapshotLayout::open(disk, file_name("snapshot", kGuest.value), kGuest, nullptr).value();
    change(layout.root);
    ASSERT_TRUE(layout.file->write(layout.root_slot() * kPageSize, layout.root_page()));
    reopen();
  }
  void expect_the_next_snapshot_to_last() {
    const Delta delta = make_delta('b', 10, 3);
    ASSERT_TRUE(file->advance({77}, {&delta, 1}));
    disk.lose_power();
    reopen();
    EXPECT_EQ(file->checkpoint().index, 77u);
  }
};

TEST_F(AForgedRoot, WhosePagesShareASlotDoesNotSpoilTheNext) {
  forge([](SnapshotRoot& root) {
    const StoredPage first = root.top.front();
    root = {.number = root.number, .checkpoint = root.checkpoint, .pages = 6};
    for (PageId id = 0; id < root.pages; ++id) root.top.push_back({id, first.slot, first.checksum});
  });
  expect_the_next_snapshot_to_last();
}

TEST_F(AForgedRoot, WithTheLastNumberDoesNotOutrankTheNext) {
  forge([](SnapshotRoot& root) { root.number = UINT64_MAX; });
  expect_the_next_snapshot_to_last();
}

TEST_F(SnapshotFileTest, BeginsAtGenesis) {
  EXPECT_TRUE(file->checkpoint().is_genesis());
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, LeavesOutPagesThatHaveBecomeZeros) {
  advance(make_delta('a', 0, 600));
  for (const PageId count : {3, 500, 590}) {
    Delta delta = make_delta('b', 0, count);
    std::fill(delta.data.begin() + kPageSize, delta.data.end() - kPageSize, 0);
    advance(delta);
    std::erase_if(state.pages, [](const auto& page) { return is_zero_page(page.second.data()); });
    EXPECT_TRUE(holds_state());
    reopen();
    EXPECT_TRUE(holds_state());
  }
}

TEST_F(SnapshotFileTest, GivesEachPageOnceInItsNewestForm) {
  advance(make_delta('a', 0, 600));
  advance(make_delta('b', 250, 20));
  EXPECT_TRUE(holds_state());
  disk.lose_power();
  reopen();
  EXPECT_EQ(file->checkpoint().index, 3);
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, WhatIsStagedCountsOnlyOnceItIsSealed) {
  for (char mark = 'a'; mark < 'j'; ++mark) {
    const Delta dropped = make_delta('x', 500, 100), staged = make_delta(mark, mark - 'a', 100);
    ASSERT_TRUE(file->stage({&dropped, 1}));
    EXPECT_TRUE(holds_state());
    if (mark % 3 == 0) {
      reopen();
    } else {
      file->forget_staged();
    }
    ASSERT_TRUE(file->stage({&staged, 1}));
    state.apply(staged);
    advance(make_delta(mark - 'a' + 'A', 95, 10));
    EXPECT_TRUE(holds_state());
  }
  disk.lose_power();
  reopen();
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, WhatIsStagedAgainTakesNoMoreRoom) {
  for (char mark = 'a'; mark < 'z'; ++mark) {
    const Delta staged = make_delta(mark, 0, 20);
    ASSERT_TRUE(file->stage({&staged, 1}));
    state.apply(staged);
  }
  advance(make_delta('z', 10, 20));
  EXPECT_LE(disk.bytes_used(), 45 * kPageSize);
  reopen();
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, ReusesItsSlotsOnceTheirLastReaderHasGone) {
  advance(make_delta('a', 0, 600));
  auto upload = file->read();
  const State uploaded = state;
  for (char mark = 'b'; mark < 'f'; ++mark) advance(make_delta(mark, 0, 600));
  EXPECT_TRUE(read_all(*upload).value() == uploaded);

  upload.reset();
  const size_t size = disk.bytes_used();
  upload = file->read();
  for (char mark = 'f'; mark < 'k'; ++mark) advance(make_delta(mark, 0, 600));
  EXPECT_EQ(disk.bytes_used(), size);
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, ASmallChangeToALargeStateWritesLittle) {
  advance(make_delta('a', 0, 33'000));  // Its index has three levels.
  const size_t size = disk.bytes_used();
  advance(make_delta('b', 700, 2));
  // The two pages, the core, two pages of the index's first level, and one of its second.
  EXPECT_EQ(disk.bytes_used(), size + 6 * kPageSize);
  reopen();
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, ADamagedIndexCountsAsNoSnapshot) {
  advance(make_delta('a', 0, 200));
  sim::FakeDisk::Image image = disk.image();
  image.begin()->second.back() ^= 1;
  disk.restore(image);
  reopen();
  EXPECT_TRUE(file->checkpoint().is_genesis());
  state = {};
  advance(make_delta('b', 0, 3));
  disk.lose_power();
  reopen();
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, StaysInProportionToTheStateAndReadersKeepTheirCheckpoint) {
  advance(make_delta('a', 0, 100));
  const State first = state;
  const auto reader = file->read();
  for (char mark = 'b'; mark <= 'z'; ++mark) {
    advance(make_delta(mark, mark % 3 * 20, 40));
    EXPECT_LE(disk.bytes_used(), 3 * 100 * kPageSize);
  }
  EXPECT_TRUE(holds_state());
  ASSERT_TRUE(SnapshotFile::remove(disk, kGuest));
  EXPECT_TRUE(read_all(*reader).value() == first);
}

TEST_F(SnapshotFileTest, ADamagedPageIsAnErrorEvenAfterLaterSnapshots) {
  advance(make_delta('a', 0, 1));
  sim::FakeDisk::Image image = disk.image();
  image.begin()->second.back() ^= 1;
  disk.restore(image);
  reopen();
  for (char mark = 'b'; mark <= 'k'; ++mark) advance(make_delta(mark, 1, 50));
  EXPECT_FALSE(read_all(*file->read()));
}

// Returns the pages that it wants.
std::vector<PageId> scrub_all(SnapshotFile& file) {
  std::vector<PageId> wanted;
  for (std::optional<uint32_t> slot = 0; slot;) {
    const auto scrubbed = file.scrub(*slot, SnapshotFile::Look::kAtDisk).value();
    wanted.insert(wanted.end(), scrubbed.wanted.begin(), scrubbed.wanted.end());
    slot = scrubbed.next_slot;
  }
  return wanted;
}

TEST_F(SnapshotFileTest, ScrubbingMendsAllButThePagesOfTheStateByItself) {
  const Delta delta = make_delta('a', 0, 300);
  advance(delta);
  EXPECT_THAT(scrub_all(*file), testing::IsEmpty());
  disk.rot(disk.list().value().at(0), 0, disk.bytes_used());
  EXPECT_EQ(scrub_all(*file), delta.pages);
  ASSERT_TRUE(file->mend(delta));
  EXPECT_FALSE(file->is_damaged());
  disk.lose_power();
  reopen();
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, ScrubbingTakesAPageThatHasChangedOnlyWithTheNextSnapshot) {
  advance(make_delta('a', 0, 1));
  disk.rot(disk.list().value().at(0), disk.bytes_used() - 1);
  EXPECT_THAT(scrub_all(*file), testing::ElementsAre(0));
  ASSERT_TRUE(file->mend(make_delta('b', 0, 1)));
  advance(make_delta('c', 1, 1));
  EXPECT_TRUE(file->is_damaged());
  advance(make_delta('b', 0, 1));
  EXPECT_FALSE(file->is_damaged());
  EXPECT_TRUE(holds_state());
}

// The stored page, and another version with the same checksum.
class TwoVersionsCollide : public SnapshotFileTest {
 protected:
  TwoVersionsCollide() {
    advance(stored);
    plant_under_checksum(other.data.data(), 0xBAD);
    EXPECT_NE(other.data, stored.data);
    EXPECT_EQ(checksum(other.data), checksum(stored.data));
  }
  void write_over_it(ByteView content) {
    const auto raw = disk.open(file_name("snapshot", kGuest.value)).value();
    ASSERT_TRUE(raw->write(file->read()->pages()[0].slot * kPageSize, content) && raw->sync());
  }

  const Delta stored = make_delta('a', 0, 1);
  Delta other = stored;
};

TEST_F(TwoVersionsCollide, AndTheReplicasDoesNotPassForTheOneThatRotted) {
  write_over_it("rot");
  EXPECT_THAT(scrub_all(*file), testing::ElementsAre(0));
  ASSERT_TRUE(file->mend(other));
  EXPECT_TRUE(file->is_damaged());
  ASSERT_TRUE(file->mend(stored));
  EXPECT_TRUE(holds_state());
}

TEST_F(TwoVersionsCollide, AndAPausedGuestStillGetsASpareCopy) {
  ASSERT_TRUE(file->mend(other));
  write_over_it("rot");
  EXPECT_THAT(scrub_all(*file), testing::IsEmpty());
  EXPECT_TRUE(holds_state());
}

TEST_F(TwoVersionsCollide, AndRotThatMakesOneOfTheOtherIsFound) {
  write_over_it(other.data);
  EXPECT_THAT(scrub_all(*file), testing::ElementsAre(0));
}

TEST_F(SnapshotFileTest, ScrubbingBringsBackADeletedFileWithWhatWasStaged) {
  advance(make_delta('a', 0, 200));
  const Delta staged = make_delta('b', 100, 200);
  ASSERT_TRUE(file->stage({&staged, 1}) && SnapshotFile::remove(disk, kGuest));
  state.apply(staged);
  EXPECT_THAT(scrub_all(*file), testing::IsEmpty());
  advance(make_delta('c', 0, 1));
  disk.lose_power();
  reopen();
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, ScrubbingBringsBackAFileThatWasMovedAside) {
  advance(make_delta('a', 0, 200));
  ASSERT_TRUE(disk.rename(disk.list().value().at(0), "aside"));
  EXPECT_THAT(scrub_all(*file), testing::IsEmpty());
  advance(make_delta('b', 0, 1));
  reopen();
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, OpeningLeavesADamagedFileAsItIs) {
  advance(make_delta('a', 0, 200));
  disk.rot(disk.list().value().at(0), disk.bytes_used() - 1);
  const sim::FakeDisk::Image damaged = disk.image();
  reopen();
  EXPECT_TRUE(disk.image() == damaged);
}

TEST_F(SnapshotFileTest, TheOldFileStandsUntilAWriterFinishes) {
  advance(make_delta('a', 0, 3));
  const auto writer = SnapshotWriter::create(disk, kGuest).value();
  ASSERT_TRUE(writer->add(make_delta('b', 5, 2)));
  reopen();
  EXPECT_TRUE(holds_state());

  writer->finish({9}).value();
  disk.lose_power();
  reopen();
  state = {};
  state.apply(make_delta('b', 5, 2));
  EXPECT_EQ(file->checkpoint().index, 9);
  EXPECT_TRUE(holds_state());
}

TEST_F(SnapshotFileTest, UnfinishedFilesAreListedAndRemoved) {
  SnapshotWriter::create(disk, {8}).value();
  EXPECT_THAT(SnapshotFile::list(disk).value(), testing::ElementsAre(kGuest, GuestId{8}));
  ASSERT_TRUE(SnapshotFile::remove(disk, {8}));
  EXPECT_THAT(SnapshotFile::list(disk).value(), testing::ElementsAre(kGuest));
}

TEST_F(SnapshotFileTest, AnotherFormatVersionIsAClearError) {
  Bytes future;
  append_preamble(future, {"TercetSn", 99}, kGuest.value, 0);
  disk.restore({{"snapshot-0000000000000007", future}});
  const auto opened = SnapshotFile::open(disk, kGuest);
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, testing::HasSubstr("format version 99"));
}

// Keeps nothing, and notes how much each wait for the disk was for.
struct PushCounter final : File {
  Result<uint64_t> size() override { return 0; }
  Result<> read(uint64_t, std::span<char>) override { return fail("it keeps nothing"); }
  Result<> write(uint64_t, ByteView bytes) override { return unpushed += bytes.size(), Result<>(); }
  Result<> push(uint64_t, uint64_t) override {
    pushes.push_back(std::exchange(unpushed, 0));
    return {};
  }
  Result<> truncate(uint64_t) override { return {}; }
  Result<> sync() override { return {}; }

  size_t unpushed = 0;
  std::vector<size_t> pushes;
};

TEST(AnUrgentSnapshot, WaitsForTheDiskOnceForEachHalfMebibyteHoweverSmallItsPieces) {
  const auto file = std::make_shared<PushCounter>();
  SnapshotDraft draft(std::make_shared<SnapshotLayout>(SnapshotLayout{.file = file}));
  draft.set_urgent(true);
  for (PageId first = 0; first < 1000; first += 10)
    ASSERT_TRUE(draft.add(make_delta('a', first, 10)));
  EXPECT_EQ(file->pushes, std::vector<size_t>(8, 512 << 10));
}

// The step that fails may be the root's own sync, which leaves that root in the page cache alone.
TEST(SnapshotCrashTest, WhatAnOpeningFindsIsDurable) {
  const Delta delta = make_delta('a', 0, 3);
  for (uint64_t seed = 0; seed < 100; ++seed) {
    sim::FakeDisk disk{sim::Random(seed)};
    const auto file = SnapshotFile::open(disk, kGuest).value();
    disk.fail_after(seed % 20);
    while (file->advance({file->checkpoint().index + 1}, {&delta, 1})) continue;
    disk.fail_after(-1);
    const Index found = SnapshotFile::open(disk, kGuest).value()->checkpoint().index;
    disk.lose_power();
    ASSERT_EQ(SnapshotFile::open(disk, kGuest).value()->checkpoint().index, found) << seed;
  }
}

TEST(SnapshotCrashTest, AFinishedImportIsDurableAndKeepsNoRootOfAnEarlierOne) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    sim::FakeDisk disk{sim::Random(seed)};
    const Delta old = make_delta('a', 0, 3), imported = make_delta('b', 5, 2);
    const auto file = SnapshotFile::open(disk, kGuest).value();
    ASSERT_TRUE(file->advance({2}, {&old, 1}) && file->advance({3}, {&old, 1}));
    const Bytes content = disk.image().begin()->second;
    disk.restore({{"snapshot-0000000000000007", content}, {"incoming-0000000000000007", content}});

    const auto writer = SnapshotWriter::create(disk, kGuest).value();
    ASSERT_TRUE(writer->add(imported) && writer->finish({9}));
    disk.lose_power();
    ASSERT_EQ(SnapshotFile::open(disk, kGuest).value()->checkpoint().index, 9) << seed;
  }
}

TEST(SnapshotCrashTest, ACheckpointThatWasStoredOrOnceFoundIsNeverLost) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    sim::Random random(seed);
    sim::FakeDisk disk(random.fork());
    Index index = 1;
    State state;
    Delta unsure;

    for (int life = 0; life < 10; ++life) {
      disk.fail_after(random.below(30));
      const auto file = SnapshotFile::open(disk, kGuest);
      if (file) {
        if ((*file)->checkpoint().index == index + 1) ++index, state.apply(unsure);
        ASSERT_EQ((*file)->checkpoint().index, index) << "seed " << seed;
        ASSERT_TRUE(read_all(*(*file)->read()).value() == state) << "seed " << seed;
      }
      while (file) {
        unsure = make_delta(random.next(), random.below(10), random.below(seed % 4 ? 30 : 300));
        if (!(*file)->advance({index + 1}, {&unsure, 1})) break;
        ++index, state.apply(unsure);
      }
      if (random.percent(50)) disk.lose_power();
    }
  }
}

}  // namespace
}  // namespace tercet::storage
