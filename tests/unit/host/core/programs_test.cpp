#include "host/core/programs.h"

#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

TEST(Programs, AFetchThatWasGivenUpDoesNotBlockTheNext) {
  sim::World world;
  sim::Process process(world, "h1");
  std::vector<std::function<void(Bytes)>> fetches;
  Programs programs(process.loop,
                    [&](const std::string&, auto done, auto) { fetches.push_back(done); });

  programs.get("module", Lifetime(), [](auto) { ADD_FAILURE(); });
  const Lifetime asker;
  bool answered = false;
  programs.get("module", asker, [&](auto) { answered = true; });
  ASSERT_EQ(fetches.size(), 2u);
  fetches.back()("not WebAssembly");
  EXPECT_TRUE(world.scheduler.run_until([&] { return answered; }));
}

}  // namespace
}  // namespace tercet::host
