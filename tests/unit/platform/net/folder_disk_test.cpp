#include "platform/disk/folder_disk.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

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

TEST(FolderDiskTest, WritingTheTailKeepsAllThatIsBeforeIt) {
  const test::TemporaryFolder folder;
  const auto disk = *open_disk(folder.path());
  std::unique_ptr<File> file = *disk->open("log");
  std::minstd_rand random;
  Bytes expected;
  for (int round = 0; round < 300; ++round) {
    // As a log does, it sometimes writes far ahead, goes back, or starts again on an old file.
    expected.resize(expected.size() - random() % 2 * (random() % (expected.size() / 8 + 1)));
    const Bytes bytes(std::array<size_t, 5>{0, 1, 4096, 700, 20'000}[random() % 5],
                      'a' + round % 26);
    if (random() % 20 == 0) file = *disk->open("log");
    ASSERT_TRUE(random() % 20 == 0 ? file->write(expected.size(), bytes)
                                   : file->write_tail(expected.size(), bytes));
    expected += bytes;
    Bytes found(expected.size(), '\0');
    ASSERT_TRUE((*disk->open("log"))->read(0, found));
    ASSERT_TRUE(found == expected) << round;
  }
}

// The size of the largest file of the folder that this process holds open, and that has no name.
uintmax_t largest_deleted_file(const std::filesystem::path& folder) {
  uintmax_t largest = 0;
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    const std::string name = std::filesystem::read_symlink(descriptor, closed);
    const uintmax_t size = std::filesystem::file_size(descriptor, closed);
    if (closed || !name.starts_with(folder.string()) || !name.ends_with("(deleted)")) continue;
    largest = std::max(largest, size);
  }
  return largest;
}

TEST(FolderDiskTest, ADeletedFileIsFreedOnlyAfterItsLastReader) {
  const test::TemporaryFolder folder;
  const auto disk = *open_disk(folder.path());
  const Bytes content(3 << 20, 'x');
  auto read = *disk->open("read");
  ASSERT_TRUE(read->write(0, content));
  ASSERT_TRUE((*disk->open("unread"))->write(0, content + content));
  ASSERT_TRUE(disk->remove("read") && disk->remove("unread"));

  while (largest_deleted_file(folder.path()) > content.size()) std::this_thread::yield();
  Bytes found(content.size(), '\0');
  ASSERT_TRUE(read->read(0, found));
  EXPECT_TRUE(found == content);
  read.reset();
  while (largest_deleted_file(folder.path()) > 0) std::this_thread::yield();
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
