#include "guest/files/file_system.h"

#include <gmock/gmock.h>

#include <random>

#include "files_kit/trial.h"

namespace tercet::files {
namespace {

using testing::HasSubstr;

constexpr size_t kMib = 1 << 20;

class Files : public testing::Test {
 protected:
  static Path at(ByteView text) { return {kRoot, text}; }
  NodeId create(ByteView name) { return files_->open(at(name), {.create = true}, 0).value(); }
  Delta changes() {
    Delta delta;
    memory_->commit(delta);
    return delta;
  }

  std::unique_ptr<memory::PagedMemory> memory_ =
      memory::PagedMemory::reserve(Volume::memory_for(2), 0, memory::PageHasher("")).value();
  std::unique_ptr<FileSystem> files_ = FileSystem::mount(*memory_, 2, {}).value();
};

TEST_F(Files, TakeNoMemoryUntilThereAreSome) {
  EXPECT_EQ(files_->find(at("missing"), true), refuse(kNoEntry));
  EXPECT_EQ(memory_->size(), 0);
}

TEST_F(Files, AreSavedByWhatChanged) {
  const NodeId file = create("large");
  ASSERT_TRUE(files_->nodes().resize(file, kMib, 0));
  files_->nodes().write(file, 0, Bytes(kMib, 'x'));
  changes();
  files_->nodes().write(file, kMib / 2, "y");
  files_->nodes().touch(file, 1);
  EXPECT_EQ(changes().pages.size(), 2);
}

TEST_F(Files, RefuseBytesBeyondTheQuotaUntilSomeAreFreed) {
  const NodeId first = create("first"), second = create("second");
  ASSERT_TRUE(files_->nodes().resize(first, 2 * kMib, 0));
  changes();
  for (const uint64_t size : {uint64_t{1}, UINT64_MAX}) {
    EXPECT_EQ(files_->nodes().resize(second, size, 1), refuse(kNoSpace));
  }
  EXPECT_EQ(files_->make_symbolic_link(at("link"), "first", 1), refuse(kNoSpace));
  EXPECT_THAT(changes().pages, testing::IsEmpty());
  ASSERT_TRUE(files_->unlink(at("first"), 1));
  EXPECT_TRUE(files_->nodes().resize(second, 2 * kMib, 1));
}

TEST_F(Files, RefuseNamesBeyondTheQuotaButStillRename) {
  const NodeId file = create("0");
  for (size_t name = 1; name < Volume::slots_for(2); ++name) {
    ASSERT_TRUE(files_->link(file, at(std::to_string(name)), 0));
  }
  EXPECT_EQ(files_->make_directory(at("more"), 0), refuse(kNoSpace));
  EXPECT_TRUE(files_->rename(at("0"), at("other"), 0));
}

TEST_F(Files, RefuseNodesBeyondTheQuotaEvenWithoutNames) {
  for (size_t count = 1; count < Volume::slots_for(2); ++count) {
    files_->hold(create("temporary"));
    ASSERT_TRUE(files_->unlink(at("temporary"), 0));
  }
  EXPECT_EQ(files_->make_directory(at("more"), 0), refuse(kNoSpace));
}

TEST_F(Files, OutliveTheirNamesOnlyAsLongAsTheProcessThatHoldsThem) {
  const NodeId file = create("temporary");
  files_->hold(file);
  ASSERT_TRUE(files_->unlink(at("temporary"), 0));
  EXPECT_EQ(FileSystem::mount(*memory_, 2, {&file, 1}).value()->nodes().type_of(file),
            NodeType::kFile);
  EXPECT_EQ(FileSystem::mount(*memory_, 2, {}).value()->nodes().type_of(file), NodeType::kFree);
  EXPECT_FALSE(FileSystem::mount(*memory_, 2, {&file, 1}));
}

TEST_F(Files, DoNotMountUnderAQuotaThatTheyExceed) {
  ASSERT_TRUE(files_->nodes().resize(create("large"), kMib + 1, 0));
  EXPECT_THAT(FileSystem::mount(*memory_, 1, {}).error().message, HasSubstr("--data-mib"));
}

TEST_F(Files, CannotBeLeftByAnyPath) {
  ASSERT_TRUE(files_->make_directory(at("inner"), 0));
  ASSERT_TRUE(files_->make_symbolic_link(at("inner/up"), "../..", 0));
  ASSERT_TRUE(files_->make_symbolic_link(at("loop"), "loop", 0));
  for (const char* path : {"..", "/", "inner/../..", "inner/up", "inner/up/x"}) {
    EXPECT_EQ(files_->find(at(path), true), refuse(kNotPermitted)) << path;
  }
  EXPECT_EQ(files_->make_symbolic_link(at("out"), "/etc", 0), refuse(kNotPermitted));
  EXPECT_EQ(files_->find(at("loop"), true), refuse(kLoop));
  EXPECT_EQ(files_->find(at("inner/./.."), true), kRoot);
}

TEST(RandomCalls, AgreeWithTheModelAndWithAFileSystemThatIsMountedAnew) {
  std::mt19937 random(1);
  size_t successes = 0;
  for (int trial = 0; trial < 300; ++trial) {
    Bytes script(2000, '\0');
    for (char& byte : script) byte = static_cast<char>(random());
    successes += kit::run_trial(script);
  }
  EXPECT_GT(successes, 5000);
}

}  // namespace
}  // namespace tercet::files
