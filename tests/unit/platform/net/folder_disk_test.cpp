#include "platform/net/folder_disk.h"

#include <gmock/gmock.h>

#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

TEST(FolderDiskTest, AFileStaysReadableAfterItIsRenamedOver) {
  const test::TemporaryFolder folder;
  const auto disk = *open_disk(folder.path() / "new" / "h1");
  const auto old_file = *disk->open("state");
  ASSERT_TRUE(old_file->write(2, "old"));
  ASSERT_TRUE((*disk->open("draft"))->write(0, "new"));
  ASSERT_TRUE(disk->rename("draft", "state") && disk->sync_names());

  Bytes text(3, '\0');
  EXPECT_TRUE(old_file->read(2, text));
  EXPECT_EQ(text, "old");
  EXPECT_FALSE(old_file->read(3, text));
  EXPECT_EQ(*(*disk->open("state"))->size(), 3);
  EXPECT_THAT(*disk->list(), testing::ElementsAre("state"));
}

TEST(FolderDiskTest, TwoNodesCannotShareAFolder) {
  const test::TemporaryFolder folder;
  auto first = *open_disk(folder.path());
  EXPECT_FALSE(open_disk(folder.path()));
  first.reset();
  EXPECT_TRUE(open_disk(folder.path()));
}

}  // namespace
}  // namespace tercet::net
