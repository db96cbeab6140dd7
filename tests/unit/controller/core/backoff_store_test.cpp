#include "cluster/membership/backoff_store.h"

#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace tercet::cluster {
namespace {

TEST(BackoffStore, AsksLessOftenWhileEtcdTimesOutAndAtOnceWhenRelaxed) {
  sim::World world;
  sim::Process process(world, "h1");
  BackoffStore store(process.loop, process.store, 16s);
  int failures = 0;
  bool answered = false;
  const std::function<void()> ask = [&] {
    store.list("/", [&](const Result<Store::Listing>& listing) {
      answered = listing.has_value();
      failures += !answered;
      if (!answered) ask();
    });
  };

  world.etcd.available = false;
  ask();
  ASSERT_TRUE(world.scheduler.run_until([&] { return failures == 20; }, 1h));
  EXPECT_GT(world.scheduler.now(), 4 * 20 * world.etcd.timeout);

  world.etcd.available = true;
  store.relax();
  EXPECT_TRUE(world.scheduler.run_until([&] { return answered; }, 10ms));
}

}  // namespace
}  // namespace tercet::cluster
