// All of src/common/runtime, simulated on one thread. One seed gives one run.
//
//   sim::World world(seed);
//   sim::Process process(world, "h1");
//   Thing thing(process.loop, process.network, process.store);
//   EXPECT_TRUE(world.scheduler.run_until([&] { return thing.ready(); }));
//
// To kill a process: loop.stop(), destroy what runs in it, and then destroy it.
#pragma once

#include "sim/fakes/disk.h"
#include "sim/fakes/loop.h"
#include "sim/fakes/network.h"
#include "sim/fakes/store.h"

namespace tercet::sim {

struct World {
  explicit World(uint64_t seed = 1) : random(seed) {}

  Random random;
  Scheduler scheduler;
  Fabric fabric{scheduler, random.fork()};
  Etcd etcd{scheduler, fabric, random.fork()};
};

struct Process {
  Process(World& world, const std::string& machine)
      : loop(world.scheduler, world.random.fork()),
        network(world.fabric, loop, machine),
        store(world.etcd, loop, machine) {}
  ~Process() { loop.stop(); }

  FakeLoop loop;
  FakeNetwork network;
  FakeStore store;
};

}  // namespace tercet::sim
