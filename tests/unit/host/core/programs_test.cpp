#include "host/snapshots/programs.h"

#include <gmock/gmock.h>

#include "common/base/codec.h"
#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

using namespace std::string_literals;

// A guest that does nothing, with a custom section of that size.
SharedBytes module_of(size_t padding) {
  return SharedBytes("\0asm\1\0\0\0\1\4\1\x60\0\0\3\2\1\0\7\x0a\1\6_start\0\0\x0a\4\1\2\0\x0b\0"s +
                     encode(Bytes(padding + 1, '\0')));
}

class ProgramsTest : public testing::Test {
 protected:
  void get(const std::string& hash) {
    programs.get(hash, asker, [this, hash](const Result<SharedProgram>& program) {
      answered.push_back(hash);
      held.push_back(program.value_or(nullptr));
    });
  }
  void deliver(size_t padding) {
    for (const auto& done : std::exchange(fetches, {})) done(module_of(padding));
  }
  void wait(Duration time) {
    world.scheduler.run_for(time);
    programs.sweep();
  }

  const Lifetime asker;
  sim::World world;
  sim::Process process{world, "h1"};
  std::vector<std::function<void(SharedBytes)>> fetches;
  Programs programs{process.loop, [this](const std::string&, const auto& done, const auto&) {
                      fetches.push_back(done);
                    }};
  std::vector<std::string> answered;
  std::vector<SharedProgram> held;
};

TEST_F(ProgramsTest, ADistrustedTranslationIsMadeAgainOnceForAllWhoShareIt) {
  for (int asked = 0; asked < 3; ++asked) {
    if (asked > 0) programs.distrust("m", held.front());
    get("m");
    deliver(0);
    wait(1s);
  }
  EXPECT_NE(held.at(1), held.at(0));
  EXPECT_EQ(held.at(2), held.at(1));
}

// A backup is made with what find() gives.
TEST_F(ProgramsTest, TheNewTranslationStaysWhileAnyGuestRunsTheDistrustedOne) {
  for (int asked = 0; asked < 2; ++asked) {
    if (asked > 0) programs.distrust("m", held.front());
    get("m");
    deliver(0);
    wait(1s);
  }
  held.pop_back();
  wait(1s);
  EXPECT_TRUE(programs.find("m"));
  held.clear();
  wait(1s);
  EXPECT_FALSE(programs.is_in_use("m"));
}

TEST_F(ProgramsTest, AFetchThatWasGivenUpDoesNotBlockTheNext) {
  programs.get("module", Lifetime(), [](const auto&) { ADD_FAILURE(); });
  wait(1s);
  EXPECT_FALSE(programs.is_in_use("module"));
  fetches.clear();
  get("module");
  get("module");
  ASSERT_EQ(fetches.size(), 2u);
  fetches.back()(SharedBytes("not WebAssembly"));
  EXPECT_TRUE(world.scheduler.run_until([&] { return answered.size() == 2; }));
}

TEST_F(ProgramsTest, ReplicasShareOneTranslationWhichGoesWithTheLast) {
  get("module");
  get("module");
  deliver(0);
  wait(10s);
  get("module");
  wait(10s);
  EXPECT_TRUE(fetches.empty());
  ASSERT_EQ(held.size(), 3u);
  EXPECT_THAT(held, testing::Each(testing::AllOf(testing::NotNull(), programs.find("module"))));

  const std::weak_ptr program = held[0];
  held.clear();
  wait(1s);
  EXPECT_FALSE(programs.is_in_use("module"));
  EXPECT_TRUE(world.scheduler.run_until([&] { return program.expired(); }));
}

TEST_F(ProgramsTest, LargeModulesTakeTurns) {
  for (const char* hash : {"a", "b", "c", "d", "e", "f", "g", "h"}) get(hash);
  deliver(Programs::kLargeModule);
  get("small");
  deliver(0);

  ASSERT_TRUE(world.scheduler.run_until([&] { return answered.size() == 9; }));
  EXPECT_LT(std::ranges::find(answered, "small") - answered.begin(), 5);
}

}  // namespace
}  // namespace tercet::host
