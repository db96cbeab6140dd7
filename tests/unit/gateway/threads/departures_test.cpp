#include "gateway/threads/departures.h"

#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

TEST(DeparturesTest, AShortRunThatFallsDueDoesNotWaitForTheRestOfALongOne) {
  sim::World world;
  sim::Process process{world, "g"};
  Departures departures(process.loop);
  std::string order;
  const auto add = [&](RealTime when, char name) {
    departures.add(when, [&, name] {
      order += name;
      process.loop.leap(10us);
    });
  };
  const RealTime start = process.loop.now() + 1ms;
  for (const char name : ByteView("abcdef")) add(start, name);
  add(start + 15us, 'Q');
  add(start + 1s, 'Z');
  world.scheduler.run_for(10ms);
  EXPECT_EQ(order, "abQcdef");
}

}  // namespace
}  // namespace tercet::gateway
