#include "common/base/files.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include "support/temporary_folder.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

class PrivateFiles : public testing::Test {
 protected:
  fs::path at(const char* name) const { return folder_.path() / name; }
  size_t count_names() const {
    return std::ranges::distance(fs::recursive_directory_iterator(folder_.path()));
  }

 private:
  test::TemporaryFolder folder_;
};

TEST_F(PrivateFiles, AreWrittenWhereLinksLeadWhetherOrNotThatExists) {
  fs::create_directory(at("volume"));
  fs::create_symlink("backup", at("volume/latest"));
  fs::create_symlink("volume/latest", at("link"));
  for (const char* contents : {"first", "second"}) {
    ASSERT_TRUE(write_private_file(at("link"), contents));
    EXPECT_EQ(read_file(at("volume/backup")), contents);
    EXPECT_TRUE(fs::is_symlink(at("link")) && fs::is_symlink(at("volume/latest")));
  }
  EXPECT_EQ(count_names(), 4);
}

TEST_F(PrivateFiles, ReplaceNothingButPlainFiles) {
  ASSERT_EQ(mkfifo(at("pipe").c_str(), 0600), 0);
  fs::create_symlink("pipe", at("to a pipe"));
  fs::create_symlink("circle", at("circle"));
  fs::create_symlink("unmounted/backup", at("to nowhere"));
  fs::create_directory(at("folder"));
  for (const char* name : {"pipe", "to a pipe", "circle", "to nowhere", "folder"}) {
    const fs::file_type type = fs::symlink_status(at(name)).type();
    EXPECT_FALSE(check_can_write(at(name))) << name;
    EXPECT_FALSE(write_private_file(at(name), "backup")) << name;
    EXPECT_EQ(fs::symlink_status(at(name)).type(), type) << name;
  }
  EXPECT_EQ(count_names(), 5);
}

// As /dev/stdout is, if the shell has sent that to a file.
TEST_F(PrivateFiles, AreNotNamedByAnOpenDescriptor) {
  ASSERT_TRUE(write_private_file(at("output"), "old"));
  const int descriptor = open(at("output").c_str(), O_WRONLY | O_CLOEXEC);
  fs::create_symlink(fmt::format("/proc/self/fd/{}", descriptor), at("stream"));
  EXPECT_FALSE(check_can_write(at("stream")));
  close(descriptor);
}

TEST_F(PrivateFiles, AreNotChangedByTheCheck) {
  ASSERT_TRUE(write_private_file(at("old"), "old"));
  EXPECT_TRUE(check_can_write(at("old")) && check_can_write(at("new")));
  EXPECT_EQ(read_file(at("old")), "old");
  EXPECT_EQ(count_names(), 1);
}

}  // namespace
}  // namespace tercet
