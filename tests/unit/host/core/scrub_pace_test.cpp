#include <gtest/gtest.h>

#include "host/cold/disk_scrubber.h"
#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

// In the first 12 s of a round, of a file that has no end.
uint64_t mib_scrubbed_beside_a_sync_each(Duration period) {
  sim::World world;
  sim::Process process(world, "h");
  uint64_t read = 0;
  const DiskScrubber::Step step = [&](const DiskScrubber::Done& done) {
    read += 256 << 10;
    done(256 << 10, false);
  };
  const RealTime began = process.loop.now();
  DiskScrubber scrubber(
      process.loop, [&] { return std::vector{step}; },
      [&]() -> uint64_t { return (process.loop.now() - began) / period; });
  world.scheduler.run_for(DiskScrubber::kPeriod + 12s);
  return read >> 20;
}

TEST(ScrubPace, ALongRoundSlowsOnlyBesideABusyLog) {
  EXPECT_EQ(mib_scrubbed_beside_a_sync_each(1s), 12u * 8);
  EXPECT_EQ(mib_scrubbed_beside_a_sync_each(8ms), 2u * 8 + 10 * 4);
}

}  // namespace
}  // namespace tercet::host
