#include "guest/memory/undo_log.h"

#include <gmock/gmock.h>

namespace tercet::memory {
namespace {

class Undoing : public testing::Test {
 protected:
  static constexpr size_t kSize = 200 * kPageSize;

  Undoing() { memory->grow_to(kSize); }

  Bytes hash_of(PagedMemory& which) {
    Delta delta;
    which.commit(delta);
    return which.strong_hash();
  }

  const PageHasher hasher{"seed"};
  const std::unique_ptr<PagedMemory> memory = PagedMemory::reserve(kSize, 0, hasher).value();
  const std::unique_ptr<PagedMemory> copies =
      PagedMemory::reserve(kPageSize, 1000, hasher, 4 * kSize).value();
  UndoLog log{{memory.get()}, *copies};
};

TEST_F(Undoing, PutsBackWhatWasThereAtTheBeginningEvenAcrossACheckpoint) {
  memory->write(10, "before");
  log.begin();
  memory->write(10, "second");
  const Bytes changed = hash_of(*memory);
  memory->write(10, "third!");
  memory->write(5 * kPageSize, "on zeros");
  EXPECT_EQ(log.state().copied, std::vector<PageId>{0});
  EXPECT_EQ(log.state().zeros, std::vector<PageId>{5});

  EXPECT_FALSE(log.undo(1));
  EXPECT_TRUE(log.undo(1));
  EXPECT_EQ(memory->read(10, 6), "before");
  EXPECT_TRUE(is_zero_page(memory->read(5 * kPageSize, kPageSize).data()));
  EXPECT_NE(hash_of(*memory), changed);
}

TEST_F(Undoing, GivesBackTheRoomThatOneLargeChangeTook) {
  memory->write(0, Bytes(kSize, 'a'));
  log.begin();
  memory->write(0, Bytes(kSize, 'b'));
  hash_of(*copies);
  log.end();
  EXPECT_LT(log.state().pages_in_use, 100);
  EXPECT_TRUE(is_zero_page(copies->read(150 * kPageSize, kPageSize).data()));
  hash_of(*copies);
  EXPECT_TRUE(copies->scrub(1));
}

TEST_F(Undoing, RefusesAStateThatNamesOtherPagesOrHasTooFewCopies) {
  EXPECT_FALSE(log.restore({.zeros = {900}}));
  EXPECT_FALSE(log.restore({.copied = {1}}));
  EXPECT_FALSE(log.restore({.pages_in_use = 1'000'000}));
}

}  // namespace
}  // namespace tercet::memory
