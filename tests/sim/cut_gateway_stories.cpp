#include "sim/cut_gateway_stories.h"

#include <algorithm>

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

Simulation::Setup draw_setup_with(size_t gateways, uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = 9;
  setup.fleet.gateways = gateways;
  return setup;
}

class CutGateways {
 public:
  CutGateways(size_t gateways, uint64_t seed, bool tracing)
      : run(seed, tracing, draw_setup_with(gateways, seed)),
        guest(run.census.guests().begin()->first) {
    run.pass(4s);
    warm_up(run);
  }

  std::string own() const { return run.census.find(guest)->assignment.gateway.value; }
  std::string another() {
    std::vector<Machine*> gateways = run.fleet.with_role(Role::kGateway);
    std::erase(gateways, &run.fleet.named(own()));
    return gateways[run.random.below(gateways.size())]->name;
  }
  void cut(const std::string& gateway, const std::vector<Machine*>& but_from = {}) {
    run.narration.say("FAULT: {} is cut from hosts", gateway);
    for (Machine* host : run.fleet.with_role(Role::kHost)) {
      if (std::ranges::count(but_from, host) > 0) continue;
      nemesis_.cut(gateway, host->name, kForGood);
      nemesis_.cut(host->name, gateway, kForGood);
    }
    cut_.push_back(gateway);
  }
  void mend() {
    nemesis_.heal();
    cut_.clear();
  }
  // Until so many guests serve, and none of them on a gateway that is cut.
  uint64_t await(size_t guests, Duration patience) {
    run.send_traffic(2s);
    const auto serves = [&](const auto& entry) {
      return std::ranges::count(cut_, entry.second.assignment.gateway.value) == 0 &&
             run.healthy(entry.first);
    };
    run.await("a gateway that reaches the hosts", patience, [&] {
      return run.census.guests().size() == guests &&
             std::ranges::all_of(run.census.guests(), serves);
    });
    nemesis_.heal();
    run.demand_progress();
    return run.narration.fingerprint();
  }

  Simulation run;
  const GuestId guest;

 private:
  Nemesis nemesis_{run};
  std::vector<std::string> cut_;
};

}  // namespace

// The third has a guest of its own, so it is never the lightest.
uint64_t two_gateways_cut_from_the_hosts(uint64_t seed, bool tracing) {
  CutGateways scene(3, seed, tracing);
  scene.run.deploy("second");
  scene.run.pass(4s);
  const std::string third = scene.run.census.guests().rbegin()->second.assignment.gateway.value;
  for (const Machine* gateway : scene.run.fleet.with_role(Role::kGateway)) {
    if (gateway->name != third) scene.cut(gateway->name);
  }
  return scene.await(2, 10s);
}

uint64_t start_on_a_cut_gateway(uint64_t seed, bool tracing) {
  CutGateways scene(2, seed, tracing);
  scene.cut(scene.another());
  scene.run.deploy("second");
  return scene.await(2, 8s);
}

uint64_t gateway_cut_from_the_spares(uint64_t seed, bool tracing) {
  CutGateways scene(2, seed, tracing);
  std::vector<Machine*> near = seats_of(scene.run, scene.guest);
  near.resize(2);  // With three of four, a gateway keeps its guest.
  scene.cut(scene.own(), near);
  return scene.await(1, 12s);
}

uint64_t mended_gateway(uint64_t seed, bool tracing) {
  CutGateways scene(2, seed, tracing);
  const std::string first = scene.own();
  scene.cut(first);
  scene.run.send_traffic(2s);
  scene.run.await("another gateway", 10s, [&] { return scene.own() != first; });
  scene.mend();
  scene.run.pass(30s);
  std::vector<Machine*> near = seats_of(scene.run, scene.guest);
  near.resize(2);  // With three of four, a gateway keeps its guest.
  scene.cut(scene.own(), near);
  return scene.await(1, 12s);
}

uint64_t mended_gateway_is_filled(uint64_t seed, bool tracing) {
  CutGateways scene(2, seed, tracing);
  Simulation& run = scene.run;
  for (const char* name : {"second", "third", "fourth"}) {
    run.deploy(name);
    run.pass(2s);
  }
  const std::string first = scene.own();
  const auto is_empty = [&] {
    return std::ranges::none_of(run.census.guests(), [&](const auto& entry) {
      return entry.second.assignment.gateway.value == first;
    });
  };
  scene.cut(first);
  run.send_traffic(2s);
  run.await("its guests to leave", 15s, is_empty);
  for (int second = 0; second < 40; ++second) {
    run.pass(1s);
    if (!is_empty()) run.narration.violation("a guest was moved to a gateway that is cut off");
  }
  scene.mend();
  run.await("a guest to come back", 20s, [&] { return !is_empty(); });
  return scene.await(4, 5s);
}

uint64_t gateway_cut_from_its_hosts(uint64_t seed, bool tracing) {
  CutGateways scene(2, seed, tracing);
  scene.cut(scene.own());
  return scene.await(1, 2s);
}

uint64_t far_gateway(uint64_t seed, bool tracing) {
  CutGateways scene(2, seed, tracing);
  const std::string first = scene.own();
  scene.run.world.fabric.slow_down(first, {scene.run.random.between(150ms, 1500ms), 0ns});
  send_burst(scene.run, 20, 1s);
  scene.run.await("a nearer gateway", 2s,
                  [&] { return scene.own() != first && scene.run.healthy(scene.guest); });
  scene.run.world.fabric.slow_down(first, {0ns, 0ns});
  return scene.await(1, 2s);
}

uint64_t gateway_cut_from_one_seat(uint64_t seed, bool tracing) {
  CutGateways scene(2, seed, tracing);
  std::vector<Machine*> near = seats_of(scene.run, scene.guest);
  for (Machine* host : scene.run.fleet.with_role(Role::kHost)) {
    if (std::ranges::count(near, host) == 0) scene.run.fleet.kill(*host);
  }
  scene.run.pass(1s);
  near.resize(2);  // With three of four, a gateway keeps its guest.
  scene.cut(scene.own(), near);
  for (int round = 0; round < 25; ++round) {
    send_burst(scene.run, 1, 1ms);
    scene.run.await("an end of the pause", 2s, [&] {
      const std::optional<GuestReport> report = scene.run.report_of(scene.guest);
      return report && report->state == GuestState::kServing;
    });
    scene.run.pass(200ms);
  }
  return scene.await(1, 2s);
}

}  // namespace tercet::sim
