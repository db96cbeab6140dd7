#include <gmock/gmock.h>

#include <random>

#include "guest/cold/memory_file.h"
#include "guest/files/costs.h"
#include "guest/files/file_system.h"

namespace tercet::files {
namespace {

constexpr uint32_t kQuotaOnDisk = 2048;

struct ColdVolume {
  explicit ColdVolume(size_t cached_pages, uint32_t quota_mib = kQuotaOnDisk) {
    memory->own_cold_pages(cold::make_version_in_memory({.pages = cached_pages}));
    mount(quota_mib);
  }
  void mount(uint32_t quota_mib) { files = FileSystem::mount(*memory, quota_mib, {}).value(); }
  NodeId open(ByteView name) const {
    return files->open({kRoot, name}, {.create = true, .write = true}, 0).value();
  }
  Bytes hash() const {
    Delta ignored;
    memory->commit(ignored);
    return memory->strong_hash() + std::to_string(memory->cold().commit()->root.hash.low);
  }

  std::unique_ptr<memory::PagedMemory> memory =
      memory::PagedMemory::reserve(Volume::memory_for(kQuotaOnDisk), 0, memory::PageHasher(""))
          .value();
  std::unique_ptr<FileSystem> files;
};

// One is mounted anew before each call, and caches nothing. Both begin with files in memory.
TEST(ColdFiles, HoldWhatWasWrittenAndCostTheSameWhateverIsCachedOrMounted) {
  ColdVolume steady(1000, 16), restless(0, 16);
  std::map<Bytes, Bytes> model;
  std::mt19937 random(2);
  for (int step = 0; step < 1500; ++step) {
    if (step == 100) steady.mount(kQuotaOnDisk);
    restless.mount(step < 100 ? 16 : kQuotaOnDisk);
    const Bytes name(1, static_cast<char>('a' + random() % 8));
    const size_t verb = random() % 16, offset = random() % 300'000;
    const Bytes bytes(random() % 20'000, static_cast<char>(step));
    Bytes& expected = model[name];
    expected.resize(verb == 0  ? 0
                    : verb < 4 ? offset
                               : std::max(expected.size(), offset + bytes.size()));
    if (verb >= 4) expected.replace(offset, bytes.size(), bytes);
    for (const ColdVolume* volume : {&steady, &restless}) {
      if (verb == 0) std::ignore = volume->files->unlink({kRoot, name}, 0);
      const NodeId node = volume->open(name);
      NodeTable& nodes = volume->files->nodes();
      ASSERT_TRUE(nodes.resize(node, expected.size(), 0));
      if (verb >= 4) nodes.write(node, offset, bytes);
      Bytes found(expected.size(), '?');
      nodes.read(node, 0, found);
      ASSERT_TRUE(found == expected) << step;
      nodes.release_views();
    }
    ASSERT_EQ(steady.files->take_cost(), restless.files->take_cost()) << step;
  }
  EXPECT_EQ(steady.hash(), restless.hash());
}

TEST(ColdFiles, ABlockThatIsNotResidentCostsAFixedTimeOnce) {
  constexpr uint32_t kBlocks = 45'000;
  const ColdVolume volume(SIZE_MAX);
  NodeTable& nodes = volume.files->nodes();
  const NodeId node = volume.open("ledger");
  ASSERT_TRUE(nodes.resize(node, kBlocks * kBlockSize, 0));
  for (uint32_t place = 0; place < kBlocks; ++place) nodes.write(node, place * kBlockSize, "x");
  const auto cost_of_reading = [&](uint32_t place) {
    volume.files->take_cost();
    nodes.block(node, place);
    return volume.files->take_cost() - cost::kBlock;
  };
  EXPECT_EQ(cost_of_reading(kBlocks - 1), 0);
  volume.files->set_inspected(true);
  nodes.block(node, 0);
  volume.files->set_inspected(false);
  EXPECT_EQ(cost_of_reading(0), cost::kColdBlock);
  EXPECT_EQ(cost_of_reading(0), 0);

  nodes.prefetch(node, std::array<uint32_t, 3>{100, 200, 300});
  EXPECT_EQ(volume.files->take_cost(),
            cost::kColdBlock + 2 * cost::kFurtherColdBlock + 3 * cost::kBlock);
}

TEST(ColdFiles, TheLargestQuotaIsUsableToItsLastByteAndNoFurther) {
  constexpr uint64_t kAll = uint64_t{kMaxDataMib} << 20;
  ColdVolume volume(0, kMaxDataMib);
  const NodeId node = volume.open("ledger");
  EXPECT_EQ(volume.files->nodes().resize(node, kAll + 1, 0).error(), kNoSpace);
  ASSERT_TRUE(volume.files->nodes().resize(node, kAll, 0));
  volume.files->nodes().write(node, kAll - 1, "z");
  volume.mount(kMaxDataMib);
  EXPECT_EQ(volume.files->nodes().block(node, kAll / kBlockSize - 1).back(), 'z');
}

TEST(ColdFiles, AQuotaInMemoryCannotMountThem) {
  const ColdVolume volume(0);
  const NodeId node = volume.open("ledger");
  ASSERT_TRUE(volume.files->nodes().resize(node, 1, 0));
  volume.files->nodes().write(node, 0, "x");
  EXPECT_THAT(FileSystem::mount(*volume.memory, 1024, {}).error().message,
              testing::HasSubstr("kept on disk"));
}

TEST(ColdFiles, ManySmallFilesStillMountWhenTheirQuotaMovesToTheDisk) {
  ColdVolume volume(0, 128);
  for (int number = 0; number < 20'000; ++number)
    ASSERT_TRUE(volume.files->nodes().resize(volume.open(std::to_string(number)), 1, 0));
  volume.mount(1025);
  NodeTable& nodes = volume.files->nodes();
  EXPECT_EQ(nodes.resize(volume.open("new"), 1, 0).error(), kNoSpace);
  nodes.write(volume.open("7"), 0, "x");
  EXPECT_EQ(nodes.block(volume.open("7"), 0).front(), 'x');
}

}  // namespace
}  // namespace tercet::files
