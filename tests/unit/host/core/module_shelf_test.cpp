#include "host/core/module_shelf.h"

#include <gmock/gmock.h>

#include "common/base/hash.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

class ModuleShelfTest : public testing::Test {
 protected:
  Bytes read(const std::string& hash, uint64_t offset, size_t size) {
    std::optional<Bytes> got;
    shelf.read(hash, offset, size, [&](Bytes bytes) { got = std::move(bytes); });
    world.scheduler.run_until([&] { return got.has_value(); });
    return got.value();
  }

  sim::World world;
  sim::Process process{world, "h1"};
  sim::FakeDisk disk;
  ModuleShelf shelf{process.loop, disk, [](const Error& error) { FAIL() << error.message; }};
};

TEST_F(ModuleShelfTest, MendsADamagedCopyDurably) {
  disk.restore({{"module-m", "something longer"}});
  ASSERT_TRUE(shelf.read_disk());
  shelf.put("m", SharedBytes("module"));
  EXPECT_EQ(read("m", 3, 100), "ule");
  EXPECT_EQ(read("m", 6, 100), "");
  disk.lose_power();
  EXPECT_EQ(disk.image().at("module-m"), "module");
}

TEST_F(ModuleShelfTest, LoadsOnlyACopyThatHasItsHash) {
  const auto hash = [](ByteView module) { return to_hex(sha256(module)); };
  disk.restore({{"module-" + hash("sound"), "sound"}, {"module-" + hash("torn"), "to"}});
  ASSERT_TRUE(shelf.read_disk());
  std::vector<Bytes> loaded;
  for (const char* module : {"missing", "sound", "torn"}) {
    shelf.load(hash(module), [&](const SharedBytes& wasm) { loaded.emplace_back(wasm.view()); });
  }
  world.scheduler.run_until([&] { return loaded.size() == 3; });
  EXPECT_THAT(loaded, testing::ElementsAre("", "sound", ""));
}

TEST_F(ModuleShelfTest, ARestoredStateIsOverwrittenBeforeItIsRemoved) {
  shelf.put("m", SharedBytes("card"));
  ASSERT_EQ(read("m", 0, 100), "card");
  const auto blocks = disk.open("module-m").value();
  shelf.remove_unless([](const std::string&) { return false; });
  world.scheduler.run_until([&] { return disk.list().value().empty(); });
  Bytes left(4, 'x');
  ASSERT_TRUE(blocks->read(0, left));
  EXPECT_EQ(left, Bytes(4, '\0'));
}

TEST_F(ModuleShelfTest, ASmallModuleWaitsForNoRestoredState) {
  const SharedBytes state(Bytes(17 << 20, 's'));
  const std::array names{"a", "b", "c", "d", "e", "f"};
  for (const char* name : names) shelf.put(name, state);
  shelf.put("m", SharedBytes("module"));
  int written_before_the_module = 6;
  shelf.read("m", 0, 100, [&](const Bytes& bytes) {
    EXPECT_EQ(bytes, "module");
    written_before_the_module = static_cast<int>(disk.list().value().size()) - 1;
  });
  EXPECT_EQ(read("f", 0, 2), "ss");
  EXPECT_LT(written_before_the_module, 6);
}

TEST_F(ModuleShelfTest, AModuleThatIsWantedAgainOutlivesItsRemoval) {
  shelf.put("m", SharedBytes("module"));
  shelf.put("n", SharedBytes("another"));
  shelf.remove_unless([](const std::string&) { return false; });
  shelf.put("m", SharedBytes("module"));
  EXPECT_EQ(read("m", 0, 100), "module");
  EXPECT_EQ(read("../n", 0, 100), "");
  EXPECT_THAT(disk.list().value(), testing::ElementsAre("module-m"));
}

}  // namespace
}  // namespace tercet::host
