#include "sim/noisy_machines.h"

#include <algorithm>
#include <cmath>

#include "common/base/check.h"
#include "sim/key_rig.h"

namespace tercet::sim {
namespace {

constexpr Duration kShortestNoise = 12500us;
constexpr Duration kLongestNoise = 400ms;
constexpr Duration kBetweenNoises = 625ms;

// Calls `stall` at random times until `end`, each time with a length from a Pareto distribution.
void make_noise(Simulation& run, Random random, Instant end,
                const std::function<void(Duration)>& stall) {
  if (run.world.scheduler.now() >= end) return;
  const double chance = static_cast<double>(1 + random.below(1'000'000)) / 1e6;
  const auto lasts = std::chrono::round<Duration>(kShortestNoise / std::sqrt(chance));
  const Duration calm = random.between(0ns, 2 * kBetweenNoises);
  run.world.scheduler.after(calm, [=, &run] {
    stall(std::min(lasts, kLongestNoise));
    make_noise(run, random, end, stall);
  });
}

void make_machines_noisy(Simulation& run, uint64_t seed, const std::vector<std::string>& hosts,
                         Instant end) {
  Random random(seed);
  for (const std::string& host : hosts) {
    make_noise(run, random.fork(), end, [&run, host](Duration lasts) {
      run.fleet.named(host).node->process.loop.pause_for(lasts);
    });
  }
  make_noise(run, random.fork(), end, [&run, hosts](Duration lasts) {
    for (const std::string& host : hosts) {
      run.world.fabric.cut("g1", host);
      run.world.fabric.cut(host, "g1");
      run.world.scheduler.after(lasts, [&run, host] {
        run.world.fabric.mend("g1", host);
        run.world.fabric.mend(host, "g1");
      });
    }
  });
}

}  // namespace

uint64_t noisy_machines(uint64_t seed, bool tracing, Duration length) {
  Simulation::Setup setup = draw_quiet_setup(seed);
  setup.fleet.spare_memory_mib = kTightMemoryMib;  // So the guest stays on these hosts.
  setup.latency = {1500us, 8ms};
  Simulation run(seed, tracing, setup);
  run.fleet.stop_recording();
  SimulatedRig rig(run);
  const std::vector<std::string> hosts = {"h1", "h2", "h3"};
  TERCET_CHECK(rig.deploy({key::SpyRole::kReceiver, "honest", hosts, 600}));
  const Instant end = run.world.scheduler.now() + length;
  make_machines_noisy(run, seed, hosts, end);

  std::vector<Duration> latencies;
  size_t asked = 0;
  Duration longest_wait{};
  GuestReport report;
  for (; run.world.scheduler.now() < end; ++asked) {
    rig.ask(key::SpyRole::kReceiver, "/", [&, sent = rig.now()](const auto& reply) {
      if (!reply) run.narration.violation("an honest guest's request is not answered");
      latencies.push_back(reply->received - sent);
    });
    run.world.scheduler.run_for(9ms);
    if (asked % 100 != 0) continue;
    report = run.report_of(rig.receiver()).value();
    longest_wait = std::max(longest_wait, wait_on(Timing{}, report.leak.value.rung));
  }
  if (!run.world.scheduler.run_until([&] { return latencies.size() == asked; }, 10s)) {
    run.narration.violation("an honest guest's request is never answered");
  }

  std::ranges::sort(latencies);
  const auto slow = latencies.end() - std::ranges::upper_bound(latencies, Duration(500ms));
  fmt::print(
      "seed {}: p50 {} ms, p99 {} ms, {:.2f}% over 0.5 s; deadline {} ms, {:.0f} bits, and the "
      "meter's longest wait {} ms\n",
      seed, latencies[asked / 2] / 1ms, latencies[asked * 99 / 100] / 1ms,
      100.0 * static_cast<double>(slow) / static_cast<double>(asked), report.deadline / 1ms,
      report.leak.value.bits(), longest_wait / 1ms);
  if (longest_wait > 512ms) run.narration.violation("the meter has an honest guest wait too long");
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
