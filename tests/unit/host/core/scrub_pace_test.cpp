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

// From the start of one round to that of the next.
Duration period_beside_a_sync_each(Duration period, uint64_t mib_in_folder) {
  sim::World world;
  sim::Process process(world, "h");
  const DiskScrubber::Step step = [](const DiskScrubber::Done& done) { done(1 << 20, true); };
  const RealTime began = process.loop.now();
  std::vector<RealTime> rounds;
  DiskScrubber scrubber(
      process.loop,
      [&] {
        rounds.push_back(process.loop.now());
        return std::vector(mib_in_folder, step);
      },
      [&]() -> uint64_t { return (process.loop.now() - began) / period; });
  world.scheduler.run_until([&] { return rounds.size() == 2; }, 10min);
  return rounds.at(1) - rounds.at(0);
}

TEST(ScrubPace, RestsBesideABusyLogAsFarAsThePromiseAllows) {
  for (const int mib : {1, 30, 100, 400}) {
    const Duration promised = DiskScrubber::kPeriod + mib * 250ms;
    EXPECT_LE(period_beside_a_sync_each(8ms, mib), promised) << mib;
    EXPECT_GE(period_beside_a_sync_each(8ms, mib), promised - 8s) << mib;
  }
  EXPECT_EQ(period_beside_a_sync_each(1s, 100), DiskScrubber::kPeriod);
}

}  // namespace
}  // namespace tercet::host
