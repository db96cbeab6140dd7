#include "guest/memory/paged_memory.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "support/collision.h"

namespace tercet::memory {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kPages = 64;

std::unique_ptr<PagedMemory> make(size_t pages = kPages, PageId first = 0, ByteView seed = "seed") {
  auto memory = PagedMemory::reserve(pages * kPageSize, first, PageHasher(seed)).value();
  memory->grow_to(memory->capacity());
  return memory;
}

Delta changes(PagedMemory& memory) {
  Delta delta;
  memory.commit(delta);
  return delta;
}

Bytes hash_with(size_t offset, ByteView bytes, std::unique_ptr<PagedMemory> memory = make()) {
  memory->write(offset, bytes);
  changes(*memory);
  return memory->strong_hash();
}

TEST(PagedMemory, DeltaHoldsOnlyThePagesThatDiffer) {
  const auto memory = make(kPages, 100);
  memory->write(2 * kPageSize - 1, "ab");
  memory->write(9 * kPageSize, Bytes(10, '\0'));
  EXPECT_THAT(changes(*memory).pages, ElementsAre(101, 102));

  memory->write(2 * kPageSize - 1, "ac");
  EXPECT_THAT(changes(*memory).pages, ElementsAre(102));
  EXPECT_THAT(changes(*memory).pages, IsEmpty());
}

TEST(PagedMemory, PageThatReturnsToZerosIsReportedAndCountsForNothing) {
  const auto memory = make();
  memory->write(5, "x");
  changes(*memory);
  memory->write(5, Bytes(1, '\0'));
  EXPECT_THAT(changes(*memory).pages, ElementsAre(0));
  EXPECT_EQ(memory->strong_hash(), make()->strong_hash());
}

TEST(PagedMemory, AChangeThatKeepsThePagesDigestIsCopiedAndChangesTheStrongHash) {
  const auto memory = make(kPages, 0, "seed");
  Delta first, second;
  memory->write(0, "x");
  memory->commit(first);
  const Bytes strong = memory->strong_hash();
  plant_in_page(memory->write(0, kPageSize), 7, "seed");
  memory->commit(second);
  EXPECT_EQ(second.pages.size(), 1);
  EXPECT_NE(memory->strong_hash(), strong);
}

TEST(PagedMemory, TheStrongHashDependsOnContentAndPlaceAlone) {
  const auto strong_hash = [](size_t page, size_t once_written) {
    const auto memory = make(1000);
    Delta ignored;
    memory->write(once_written * kPageSize, "y");
    memory->commit(ignored);
    memory->strong_hash();
    memory->write(once_written * kPageSize, Bytes(1, '\0'));
    memory->write(page * kPageSize, "x");
    memory->commit(ignored);
    return memory->strong_hash();
  };
  for (const size_t other : {0, 4, 255, 259, 999}) {
    EXPECT_EQ(strong_hash(3, other), strong_hash(3, 3));
    EXPECT_NE(strong_hash(other, 3), strong_hash(3, 3));
  }
}

TEST(PagedMemory, DeltasRebuildItAndHashIgnoresWhenTheyWereTaken) {
  std::mt19937_64 random(1);
  const auto often = make(), once = make(), copy = make();
  for (int write = 0; write < 2000; ++write) {
    const Bytes bytes(random() % (2 * kPageSize), static_cast<char>(random() % 3));
    const size_t offset = random() % (often->size() - bytes.size());
    often->write(offset, bytes);
    once->write(offset, bytes);
    if (random() % 10 == 0) copy->apply(changes(*often)).value();
  }
  ASSERT_TRUE(copy->apply(changes(*often)));
  changes(*once);
  EXPECT_EQ(often->strong_hash(), once->strong_hash());
  EXPECT_EQ(copy->strong_hash(), once->strong_hash());
  EXPECT_EQ(often->strong_hash(), once->strong_hash());
  EXPECT_EQ(copy->strong_hash(), once->strong_hash());
  EXPECT_TRUE(copy->read(0, copy->size()) == once->read(0, once->size()));
  EXPECT_THAT(changes(*copy).pages, IsEmpty());
}

TEST(PagedMemory, WritesAfterAFreezeChangeNeitherItsHashNorItsCopies) {
  std::mt19937_64 random(1);
  const auto running = make(), waiting = make(), copy = make();
  std::vector<std::pair<size_t, Bytes>> writes;
  const auto write = [&] {
    const Bytes bytes(random() % (2 * kPageSize), static_cast<char>(random() % 3));
    writes.emplace_back(random() % (running->size() - bytes.size()), bytes);
    running->write(writes.back().first, bytes);
  };
  for (int checkpoint = 0; checkpoint < 200; ++checkpoint) {
    for (size_t count = random() % 20; count > 0; --count) write();
    for (const auto& [offset, bytes] : std::exchange(writes, {})) waiting->write(offset, bytes);
    changes(*waiting);

    const bool copying = random() % 3 == 0;
    running->freeze(copying);
    for (size_t budget = 0; !running->thaw(budget); budget = random() % 4) {
      write();
      ASSERT_TRUE(running->scrub(0.1));
    }
    ASSERT_EQ(running->strong_hash(), waiting->strong_hash());
    std::vector<Delta> copies;
    running->take_copies(copies);
    for (const Delta& delta : copies) copy->apply(delta).value();
    ASSERT_TRUE(copying ? copy->strong_hash() == waiting->strong_hash() : copies.empty());
  }
}

TEST(PagedMemory, AWriteToAFrozenPageLeavesItsHashingToTheThaw) {
  const auto memory = make(), waiting = make();
  for (const auto* each : {&memory, &waiting}) (*each)->write(0, Bytes(kPages * kPageSize, 'a'));
  changes(*waiting);
  memory->freeze(false);
  memory->write(0, Bytes(kPages * kPageSize, 'b'));
  EXPECT_EQ(memory->strong_hash(), make()->strong_hash());
  size_t budget = kPages - 1;
  EXPECT_FALSE(memory->thaw(budget));
  EXPECT_TRUE(memory->thaw(++budget));
  EXPECT_EQ(memory->strong_hash(), waiting->strong_hash());
}

TEST(PagedMemory, APageThatIsWrittenAndDiscardedWhileFrozenIsZerosAtTheNextCheckpoint) {
  const auto memory = make();
  memory->write(0, "x");
  size_t pages = memory->freeze(false);
  memory->write(0, "y");
  memory->discard(0);
  ASSERT_TRUE(memory->thaw(pages));
  EXPECT_EQ(memory->strong_hash(), hash_with(0, "x"));
  changes(*memory);
  EXPECT_EQ(memory->strong_hash(), make()->strong_hash());
  EXPECT_EQ(memory->sum(), 0);
}

TEST(PagedMemory, ABitThatFlipsBetweenAPagesHashAndItsCopyChangesTheHash) {
  const auto memory = make();
  memory->write(0, "x");
  size_t pages = memory->freeze(false);
  ASSERT_TRUE(memory->thaw(pages));
  const Bytes before = memory->strong_hash();
  memory->corrupt(100);
  changes(*memory);
  EXPECT_NE(memory->strong_hash(), before);
}

TEST(PagedMemory, AppliesOnlyItsOwnPagesAndRefusesAMalformedDelta) {
  const auto memory = PagedMemory::reserve(4 * kPageSize, 10, PageHasher("seed")).value();
  EXPECT_EQ(memory->apply({.pages = {9, 11, 14}, .data = Bytes(3 * kPageSize, 'x')}).value(), 1);
  EXPECT_EQ(memory->size(), 2 * kPageSize);
  EXPECT_FALSE(memory->apply({.pages = {10}, .data = "short"}));
}

TEST(PagedMemory, AppliesARunThatStartsBeforeItAndEndsAfterIt) {
  const auto wide = make(3 * kPages), middle = make(kPages, kPages);
  wide->write(0, Bytes(wide->size(), 'x'));
  EXPECT_EQ(middle->apply(changes(*wide)).value(), kPages);
  EXPECT_EQ(middle->strong_hash(), hash_with(0, Bytes(middle->size(), 'x'), make(kPages, kPages)));
}

TEST(PagedMemory, OneRoundOfScrubbingFindsAFlippedBitInAnyPage) {
  for (uint64_t page = 0; page < kPages; ++page) {
    const auto memory = make();
    memory->write(0, Bytes(kPages / 2 * kPageSize, 'x'));
    changes(*memory);
    ASSERT_TRUE(memory->scrub(0.3));

    memory->corrupt((page * kPageSize + 77) * 8);
    bool intact = true;
    for (int tenth = 0; tenth < 10; ++tenth) intact &= memory->scrub(0.1);
    EXPECT_FALSE(intact) << page;
  }
}

TEST(PagedMemory, ScrubbingAcceptsWritesThatAreNotYetCommitted) {
  const auto memory = make();
  memory->write(0, "x");
  EXPECT_TRUE(memory->scrub(1));
}

TEST(PagedMemory, NeitherCommitNorScrubTouchesUnusedPages) {
  std::vector<unsigned char> resident(1 << 15);
  const auto memory = make(resident.size());
  memory->write(1000 * kPageSize, "x");
  changes(*memory);
  ASSERT_TRUE(memory->scrub(1));

  ASSERT_EQ(mincore(memory->unchecked_data(), memory->size(), resident.data()), 0);
  EXPECT_EQ(std::ranges::count_if(resident, [](unsigned char flags) { return flags & 1; }), 1);
}

}  // namespace
}  // namespace tercet::memory
