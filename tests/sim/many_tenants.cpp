#include "sim/many_tenants.h"

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

void start_guest(Simulation& run, const std::string& tenant) {
  const size_t before = run.census.guests().size();
  run.deploy(fmt::format("tally{}", before + 1), tenant);
  run.await("a guest to start", 5s, [&] {
    return run.census.guests().size() > before && run.healthy(run.census.guests().rbegin()->first);
  });
}

}  // namespace

uint64_t many_tenants(uint64_t seed, bool tracing) {
  const std::vector<std::string> tenants = {"ann", "ann", "bob", "bob", ""};
  Random random(seed * 37);
  Simulation::Setup setup = draw_setup(seed);
  setup.guests = 0;
  setup.fleet.hosts = setup.fleet.labels = random.between(10, 13);
  Simulation run(seed, tracing, setup);
  for (uint64_t guests = random.between(3, 5); guests > 0; --guests) {
    start_guest(run, random.pick(tenants));
  }
  Nemesis nemesis(run);
  warm_up(run);
  for (uint64_t faults = random.between(2, 6); faults > 0; --faults) {
    send_burst(run, 3, 100ms);
    random.percent(50) ? nemesis.strike() : nemesis.kill(nemesis.some_host(), 1s);
    for (uint64_t looks = random.between(1, 60); looks > 0; --looks) run.pass(20ms);
  }
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
