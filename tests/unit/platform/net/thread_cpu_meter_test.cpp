#include <atomic>
#include <thread>

#include "common/runtime/cpu_meter.h"
#include "support/loop_test.h"

namespace tercet::net {
namespace {

using CpuMeterTest = test::LoopTest;

TEST_F(CpuMeterTest, CountsAJobWhileItRunsAndAfterwards) {
  const auto meter = loop.make_cpu_meter();
  std::atomic<bool> enough = false;
  bool done = false;
  const auto spin = [&] {
    while (!enough) continue;
  };
  meter->offload(Lane::kBulk, spin, [&] { done = true; });
  EXPECT_TRUE(eventually([&] { return meter->used() > 20ms; }));
  enough = true;
  ASSERT_TRUE(eventually([&] { return done; }));
  EXPECT_GT(meter->used(), 20ms);
}

TEST_F(CpuMeterTest, DoesNotCountAJobThatWaits) {
  const auto meter = loop.make_cpu_meter();
  bool done = false;
  meter->offload(
      Lane::kBulk, [] { std::this_thread::sleep_for(100ms); }, [&] { done = true; });
  ASSERT_TRUE(eventually([&] { return done; }));
  EXPECT_LT(meter->used(), 50ms);
}

}  // namespace
}  // namespace tercet::net
