// Snapshots of a guest that changes a few words in each of many pages.
#include <gmock/gmock.h>

#include <map>

#include "common/base/codec.h"
#include "host/storage/file_name.h"
#include "host/storage/snapshot_file.h"
#include "sim/fakes/disk.h"

namespace tercet::storage {
namespace {

class PatchedSnapshots : public testing::Test {
 protected:
  using Pages = std::map<PageId, Bytes>;
  static constexpr GuestId kOwner{7};
  static constexpr PageId kPages = 1024;

  void begin(Format format = Format::kSixth, PageId count = kPages) {
    core = encode(format);
    for (PageId id = 0; id < count; ++id) {
      change(id, 0, Bytes(kPageSize - 1, 'a') + static_cast<char>(id));
    }
    store();
  }
  void change(PageId id, size_t offset, ByteView bytes) {
    pages[id].resize(kPageSize);
    pages[id].replace(offset, bytes.size(), bytes);
    changed.insert(id);
  }
  void change_all(size_t offset, ByteView bytes) {
    for (const auto& [id, content] : pages) change(id, offset, bytes);
  }
  Delta delta_of(const std::set<PageId>& ids) {
    Delta delta{.core = core, .pages = {ids.begin(), ids.end()}};
    for (const PageId id : ids) delta.data += pages[id];
    return delta;
  }
  Result<> stage() {
    const Delta delta = delta_of(std::exchange(changed, {}));
    return file->stage({&delta, 1});
  }
  Result<> try_to_store() {
    TERCET_TRY(stage());
    return file->advance({file->checkpoint().index + 1}, {});
  }
  void store() { ASSERT_TRUE(try_to_store()); }
  // How many slots that changes.
  size_t count_writes_of_store() {
    const Bytes before = disk.image().at(name);
    store();
    const Bytes after = disk.image().at(name);
    size_t count = 0;
    for (size_t at = 0; at < after.size(); at += kPageSize) {
      count += at >= before.size() || before.compare(at, kPageSize, after, at, kPageSize) != 0;
    }
    return count;
  }
  void restart() {
    disk.lose_power();
    file = SnapshotFile::open(disk, kOwner).value();
  }
  // Empty if it is damaged.
  static Pages read_pages(SnapshotReader reader) {
    Pages found;
    while (const auto piece = reader.next()) {
      if (!*piece) return found;
      ByteView data = (*piece)->data;
      for (const PageId id : (*piece)->pages) found[id] = take_prefix(data, kPageSize);
    }
    return {};
  }
  Pages without_zeros() const {
    Pages rest = pages;
    std::erase_if(rest, [](const auto& page) { return is_zero_page(page.second.data()); });
    return rest;
  }
  bool holds_the_pages() { return read_pages(*file->read()) == without_zeros(); }
  // Returns the pages that it wants.
  std::set<PageId> scrub() {
    std::set<PageId> wanted;
    for (std::optional<uint32_t> slot = 0; slot;) {
      const auto step = file->scrub(*slot, SnapshotFile::Look::kAtDisk).value();
      wanted.insert(step.wanted.begin(), step.wanted.end());
      slot = step.next_slot;
    }
    return wanted;
  }
  void rot_page(PageId id) { disk.rot(name, file->read()->pages()[id].slot * kPageSize + 2000); }
  SnapshotLayout open_layout() { return SnapshotLayout::open(disk, name, kOwner, nullptr).value(); }

  const std::string name = file_name("snapshot", kOwner.value);
  sim::FakeDisk disk;
  std::unique_ptr<SnapshotFile> file = SnapshotFile::open(disk, kOwner).value();
  Bytes core;
  Pages pages;
  std::set<PageId> changed;
};

TEST_F(PatchedSnapshots, WriteUnderATenthOfThePagesThatChanged) {
  begin();
  for (int round = 0; round < 40; ++round) {
    change_all(64, std::to_string(round));
    EXPECT_LT(count_writes_of_store(), kPages / 10) << "round " << round;
  }
  EXPECT_TRUE(holds_the_pages());
  restart();
  EXPECT_TRUE(holds_the_pages());
}

TEST_F(PatchedSnapshots, AreNotMadeOfAStateThatTheLastReleaseMayRead) {
  begin(Format::kFifth);
  change_all(64, "new");
  store();
  EXPECT_EQ(open_layout().root.patch_pages, 0);
}

TEST_F(PatchedSnapshots, AreNotMadeWhileFewPagesChange) {
  begin();
  for (const ByteView word : {"one", "two"}) {
    change(5, 64, word);
    store();
  }
  EXPECT_EQ(open_layout().root.patch_pages, 0);
}

TEST_F(PatchedSnapshots, DoNotKeepWhatTheGuestHasErased) {
  begin();
  change_all(64, Bytes(16, '\0'));
  store();
  ASSERT_GT(open_layout().root.patch_pages, 0);
  for (int later = 0; later < 32; ++later) store();
  const Bytes raw = disk.image().at(name);
  for (const StoredPage& page : file->read()->pages()) {
    ASSERT_TRUE(raw.substr(page.slot * kPageSize, kPageSize) == pages[page.id]) << page.id;
  }
  EXPECT_EQ(open_layout().root.patch_pages, 0);
}

TEST_F(PatchedSnapshots, LeaveAReaderItsOwnCheckpoint) {
  begin();
  change_all(64, "first");
  store();
  const auto reader = file->read();
  const Pages then = pages;
  for (size_t word = 0; word < 20; ++word) {
    change_all(64 + 8 * word, "later");
    store();
  }
  EXPECT_TRUE(read_pages(*reader) == then);
  EXPECT_TRUE(holds_the_pages());
}

TEST_F(PatchedSnapshots, AreMendedFromTheReplicaWhenAllOfTheFileHasRotted) {
  begin();
  change_all(64, "new");
  store();
  EXPECT_THAT(scrub(), testing::IsEmpty());
  disk.rot(name, 0, disk.bytes_used());
  const std::set<PageId> wanted = scrub();
  EXPECT_EQ(wanted.size(), kPages);
  ASSERT_TRUE(file->mend(delta_of(wanted)));
  EXPECT_FALSE(file->is_damaged());
  restart();
  EXPECT_TRUE(holds_the_pages());
}

TEST_F(PatchedSnapshots, ReplaceADamagedPageThatHasChanged) {
  begin();
  rot_page(3);
  change_all(64, "new");
  store();
  EXPECT_THAT(scrub(), testing::IsEmpty());
  EXPECT_TRUE(holds_the_pages());
}

TEST_F(PatchedSnapshots, SurviveAMendBetweenAWordsReturnAndTheSeal) {
  begin();
  change_all(64, "new");
  store();
  const Delta stored = delta_of({3});
  change_all(64, "aaa");
  ASSERT_TRUE(stage());
  rot_page(3);
  EXPECT_THAT(scrub(), testing::ElementsAre(3));
  ASSERT_TRUE(file->mend(stored));
  store();
  EXPECT_TRUE(holds_the_pages());
}

TEST_F(PatchedSnapshots, AskForThePresentVersionOfAPageThatRottedBeforeTheSeal) {
  begin();
  change_all(64, "new");
  ASSERT_TRUE(stage());
  rot_page(3);
  EXPECT_THAT(scrub(), testing::ElementsAre(3));
  store();
  EXPECT_THAT(file->list_damaged(0, 10), testing::ElementsAre(file->read()->pages()[3]));
  for (const char* giver : {"h1", "h2"}) ASSERT_TRUE(file->offer({giver}, pages[3]));
  EXPECT_FALSE(file->is_damaged());
  EXPECT_TRUE(holds_the_pages());
}

TEST_F(PatchedSnapshots, CountAsNoneIfAPageOfPatchesIsFoundDamagedAtAStart) {
  begin();
  change_all(64, "new");
  store();
  disk.rot(name, open_layout().patch_pages().back().slot * kPageSize + 5);
  restart();
  EXPECT_TRUE(file->checkpoint().is_genesis());
}

// Changes of every size, some staged twice, while the disk fails and loses power.
TEST_F(PatchedSnapshots, AlwaysHoldTheLastStateThatWasStored) {
  sim::Random random(1);
  begin(Format::kSixth, 400);
  size_t rounds_with_patches = 0;
  for (int round = 0; round < 150; ++round) {
    const Pages before = pages;
    const Index index = file->checkpoint().index;
    const bool fails = random.percent(10);
    for (int part = 0; part < 2; ++part) {
      ASSERT_TRUE(stage());
      for (int count = 0; count < 400; ++count) {
        const PageId id = random.below(450);
        const size_t size =
            random.percent(3) ? kPageSize : random.below(random.percent(5) ? 700 : 20);
        const char value = "\0ab"[random.below(3)];
        change(id, random.below(kPageSize - size + 1), Bytes(size, value));
      }
    }
    if (fails) disk.fail_after(random.below(60));
    const bool is_stored = try_to_store().has_value();
    disk.repair();
    if (fails) restart();
    if (!is_stored && file->checkpoint().index == index) pages = before;
    ASSERT_TRUE(holds_the_pages()) << "round " << round;
    ASSERT_THAT(scrub(), testing::IsEmpty()) << "round " << round;
    const SnapshotLayout found = open_layout();
    ASSERT_EQ(found.root.checkpoint, file->checkpoint()) << "round " << round;
    rounds_with_patches += found.root.patch_pages > 0;
  }
  EXPECT_GT(rounds_with_patches, 100);
}

TEST(SlotPatches, RefuseAPageThatPatchesAnotherSlotOrIsMalformed) {
  const Bytes before(kPageSize, 'a'), after = "b" + before.substr(2) + "b";
  SlotPatches made;
  ASSERT_TRUE(made.patch(40, {}, before, after));
  const Bytes page = made.page_of(1);
  const auto loads = [](ByteView content, uint64_t allowed) {
    return SlotPatches().load(1, content, [&](uint64_t slot) { return slot == allowed; });
  };
  EXPECT_TRUE(loads(page, 40));
  EXPECT_FALSE(loads(page, 41));
  EXPECT_FALSE(loads(Bytes(kPageSize, '\0'), 40));
  EXPECT_FALSE(loads(Bytes(kPageSize, '\xff'), 40));
  EXPECT_FALSE(loads(Bytes(page).replace(12, 2, page, 2, 2), 40)) << "one word twice";
}

TEST(SlotPatches, TakeBoundedMemory) {
  const Bytes before(kPageSize, 'a'), after = "b" + before.substr(1);
  SlotPatches patches;
  uint32_t group = 0;
  while (group < 2000 && patches.patch(group * SlotPatches::kSlotsInGroup, {}, before, after))
    ++group;
  EXPECT_EQ(group, SlotPatches::kMostGroups);
}

}  // namespace
}  // namespace tercet::storage
