#include "gateway/relay/upload_lines.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

// 128 MiB take 8 s of this guest's allowance.
TEST(UploadLines, OpenBugRefuseNoUploadWhoseTurnIsWithinTenSeconds) {
  sim::World world;
  sim::Process process(world, "g");
  UploadLines lines(
      process.loop, [](auto...) { return false; }, [](const auto&...) {});
  const Bytes body(1 << 20, 'x');
  size_t refused = 0;
  for (int upload = 0; upload < 128; ++upload) {
    lines.add({.guest = {1}, .input = {.request = {.body = body}}}, {}, /*bandwidth_mib=*/16,
              [&](const Answer&) { ++refused; });
  }
  ASSERT_LT(refused, 64);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

}  // namespace
}  // namespace tercet::gateway
