#include "host/cold/cold_shelf.h"

#include <gtest/gtest.h>

#include "guest/cold/cold_tree.h"
#include "guest/cold/memory_file.h"

namespace tercet::host {
namespace {

class ColdShelfTest : public testing::Test {
 protected:
  cold::SharedVersion write_version() const {
    cold::ColdTree tree(shelf.file->pin());
    const Bytes page(kPageSize, 'x');
    EXPECT_TRUE(tree.write(0, page, cold::PageHash::of(page)));
    EXPECT_TRUE(tree.flush());
    return tree.version();
  }

  ColdShelf shelf{cold::make_version_in_memory()->file};
  RealTime now;
};

TEST_F(ColdShelfTest, WhatIsKeptOnlyForOtherSeatsGoesWhenTheFileBecomesTight) {
  shelf.keep_for_other_seats(write_version(), now);
  shelf.keep_until(write_version(), now + 1s);
  shelf.drop_expired(now);
  EXPECT_EQ(shelf.file->versions().size(), 2u);
  shelf.budget.set_quota(kPageSize);
  shelf.make_room(now);
  EXPECT_EQ(shelf.file->versions().size(), 1u);
}

TEST_F(ColdShelfTest, WhatIsKeptForACopyGoesOnlyIfBothTheFileAndItsDiskAreFull) {
  uint64_t free = 0;
  shelf.free_on_disk = [&] { return free; };
  shelf.keep_until(write_version(), now + 1s);
  const auto is_kept = [&] {
    shelf.drop_expired(now);
    return !shelf.file->versions().empty();
  };
  shelf.budget.set_quota(1 << 30);
  EXPECT_TRUE(is_kept());
  shelf.budget.set_quota(kPageSize);
  free = 1 << 30;
  EXPECT_TRUE(is_kept());
  free = 100 << 20;
  EXPECT_FALSE(is_kept());
}

TEST_F(ColdShelfTest, AVersionThatGoesMakesACollectionDue) {
  cold::SharedVersion version = write_version();
  shelf.make_room(now);
  ASSERT_FALSE(shelf.file->begin_collection_if_due());
  version.reset();
  shelf.make_room(now);
  ASSERT_TRUE(shelf.file->begin_collection_if_due());
  shelf.file->collect();
  shelf.make_room(now);
  EXPECT_FALSE(shelf.file->begin_collection_if_due());
}

}  // namespace
}  // namespace tercet::host
