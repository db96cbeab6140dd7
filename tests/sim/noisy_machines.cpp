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
                const std::function<void(Duration)>& stall, Duration gap = kBetweenNoises) {
  if (run.world.scheduler.now() >= end) return;
  const double chance = static_cast<double>(1 + random.below(1'000'000)) / 1e6;
  const auto lasts = std::chrono::round<Duration>(kShortestNoise / std::sqrt(chance));
  const Duration calm = random.between(0ns, 2 * gap);
  run.world.scheduler.after(calm, [=, &run] {
    stall(std::min(lasts, kLongestNoise));
    make_noise(run, random, end, stall, gap);
  });
}

// The bystanders are as noisy as the hosts, and behind the same network of the gateway's.
void make_machines_noisy(Simulation& run, uint64_t seed, Instant end) {
  std::vector<std::string> machines;
  for (const Role role : {Role::kHost, Role::kController}) {
    for (const Machine* machine : run.fleet.with_role(role)) machines.push_back(machine->name);
  }
  Random random(seed);
  for (const std::string& machine : machines) {
    make_noise(run, random.fork(), end, [&run, machine](Duration lasts) {
      run.fleet.named(machine).node->process.loop.pause_for(lasts);
    });
  }
  make_noise(run, random.fork(), end, [&run, machines](Duration lasts) {
    for (const std::string& machine : machines) {
      run.world.fabric.cut("g1", machine);
      run.world.fabric.cut(machine, "g1");
      run.world.scheduler.after(lasts, [&run, machine] {
        run.world.fabric.mend("g1", machine);
        run.world.fabric.mend(machine, "g1");
      });
    }
  });
}

constexpr size_t kHostsOfAStall = 24;

// The hosts are quiet but for `disturb`. All but the guest's own have an idle guest of its gateway.
uint64_t time_an_honest_guest(uint64_t seed, bool tracing, Duration length,
                              const std::function<void(Simulation&, Instant end)>& disturb,
                              uint64_t most_slips) {
  Simulation::Setup setup = draw_quiet_setup(seed);
  setup.fleet.hosts = setup.fleet.labels = kHostsOfAStall;
  setup.fleet.has_shared_disk = true;
  setup.fleet.spare_memory_mib = kTightMemoryMib;
  Simulation run(seed, tracing, setup);
  run.fleet.stop_recording();
  SimulatedRig rig(run);
  for (size_t host = 4; host < kHostsOfAStall; host += 3) rig.deploy_idle_guest(host);
  TERCET_CHECK(rig.deploy({key::SpyRole::kReceiver, "honest", {"h1", "h2", "h3"}, 600}));
  const Instant end = run.world.scheduler.now() + length;
  disturb(run, end);

  std::vector<Duration> latencies;
  while (run.world.scheduler.now() < end) {
    rig.ask(key::SpyRole::kReceiver, "/", [&, sent = rig.now()](const auto& reply) {
      if (!reply) run.narration.violation("an honest guest's request is not answered");
      latencies.push_back(reply->received - sent);
    });
    run.world.scheduler.run_for(7ms);
  }
  run.world.scheduler.run_for(10s);

  std::string medians;
  for (ptrdiff_t part = 0, size = std::ssize(latencies) / 10; part < 10; ++part) {
    std::vector own(latencies.begin() + part * size, latencies.begin() + (part + 1) * size);
    std::ranges::sort(own);
    medians += fmt::format(" {}", own[size / 2] / 1ms);
  }
  std::ranges::sort(latencies);
  const GuestReport report = run.report_of(rig.receiver()).value();
  fmt::print("seed {}: p50 {} ms, p99 {} ms; {} slips, {:.0f} bits; p50 by tenths:{}\n", seed,
             latencies[latencies.size() / 2] / 1ms, latencies[latencies.size() * 99 / 100] / 1ms,
             report.slips, report.leak.value.bits(), medians);
  if (report.slips > most_slips) run.narration.violation("an honest guest slips too often");
  return run.narration.fingerprint();
}

void pause_host(Simulation& run, size_t host, Duration lasts) {
  run.fleet.named(fmt::format("h{}", host)).node->process.loop.pause_for(lasts);
}

// As a shared disk does: every host and the bystander, each within 3 ms of the others.
void stall_all_hosts(Simulation& run, Random random, Instant end, Duration gap) {
  const auto spread = std::make_shared<Random>(random.fork());
  const auto stall = [&run, spread](Duration lasts) {
    for (size_t host = 1; host <= kHostsOfAStall; ++host) {
      run.world.scheduler.after(spread->between(0ns, 3ms),
                                [&run, host, lasts] { pause_host(run, host, lasts); });
    }
    run.world.scheduler.after(spread->between(0ns, 3ms), [&run, lasts] {
      run.fleet.named("c1").node->process.loop.pause_for(lasts);
    });
  };
  make_noise(run, random, end, stall, gap);
}

}  // namespace

uint64_t common_stalls(uint64_t seed, bool tracing, Duration length) {
  const auto disturb = [seed](Simulation& run, Instant end) {
    stall_all_hosts(run, Random(seed), end, 10s);
  };
  // Without bystanders, over a quarter of the stalls are slips.
  return time_an_honest_guest(seed, tracing, length, disturb, /*most_slips=*/1 + length / 2min);
}

uint64_t one_bad_spell(uint64_t seed, bool tracing, Duration length) {
  const auto disturb = [=](Simulation& run, Instant end) {
    stall_all_hosts(run, Random(seed), end, 2min);
    run.world.scheduler.after(length / 10, [&run, seed] {
      Random random(~seed);
      for (size_t host = 1; host <= kSeats; ++host) {
        const auto stall = [&run, host](Duration lasts) { pause_host(run, host, lasts); };
        make_noise(run, random.fork(), run.world.scheduler.now() + 15s, stall, 60ms);
      }
    });
  };
  return time_an_honest_guest(seed, tracing, length, disturb, Timing{}.slip_burst);
}

namespace {

enum class Help : uint8_t { kNone, kBystanders, kBystandersAndRoom };

uint64_t time_a_guest_amid_noise(uint64_t seed, bool tracing, Duration length, Help help) {
  const bool has_room = help == Help::kBystandersAndRoom;
  Simulation::Setup setup = draw_quiet_setup(seed);
  setup.fleet.spare_memory_mib = has_room ? 0 : kTightMemoryMib;
  setup.fleet.controllers = 3;
  setup.fleet.has_shared_disk = help != Help::kNone;
  if (help == Help::kNone) setup.fleet.deadline = 25ms;  // As an inventory has it.
  setup.latency = {1500us, 8ms};
  Simulation run(seed, tracing, setup);
  run.fleet.stop_recording();
  SimulatedRig rig(run);
  rig.may_lose_seats = has_room;
  std::vector<std::string> hosts;  // A guest on named hosts gets no fourth seat for its debt.
  if (!has_room) hosts = {"h1", "h2", "h3"};
  TERCET_CHECK(rig.deploy({key::SpyRole::kReceiver, "honest", hosts, 600}));
  const Instant end = run.world.scheduler.now() + length;
  make_machines_noisy(run, seed, end);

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
      "seed {}: p50 {} ms, p99 {} ms, {:.2f}% over 0.5 s; {} slips, {:.0f} bits, and the "
      "meter's longest wait {} ms\n",
      seed, latencies[asked / 2] / 1ms, latencies[asked * 99 / 100] / 1ms,
      100.0 * static_cast<double>(slow) / static_cast<double>(asked), report.slips,
      report.leak.value.bits(), longest_wait / 1ms);
  if (longest_wait > 512ms) run.narration.violation("the meter has an honest guest wait too long");
  if (has_room && latencies[asked / 2] >= 100ms)
    run.narration.violation("an honest guest's median reply is too slow");
  return run.narration.fingerprint();
}

}  // namespace

namespace {

// One stall in ten takes every process, and the others take 44% of them.
void steal_a_third(Simulation& run, Random random, Instant end) {
  if (run.world.scheduler.now() >= end) return;
  const auto draw = [&] { return static_cast<double>(1 + random.below(1'000'000)) / 1e6; };
  const auto lasts = std::chrono::round<Duration>(20ms * std::pow(15, draw()));
  const int share = random.percent(10) ? 100 : 44;
  for (const Role role : {Role::kHost, Role::kGateway, Role::kController}) {
    for (Machine* machine : run.fleet.with_role(role)) {
      if (random.percent(share)) machine->node->process.loop.pause_for(lasts);
    }
  }
  const auto calm = std::chrono::round<Duration>(-50ms * std::log(draw()));
  run.world.scheduler.after(lasts + calm, [=, &run] { steal_a_third(run, random, end); });
}

// Sorted. The guest gets a request every `gap` until `end`.
std::vector<Duration> time_replies(Simulation& run, SimulatedRig& rig, Duration gap, Instant end) {
  std::vector<Duration> latencies;
  size_t asked = 0;
  for (; run.world.scheduler.now() < end; ++asked, run.world.scheduler.run_for(gap)) {
    rig.ask(key::SpyRole::kReceiver, "/", [&, sent = rig.now()](const auto& reply) {
      if (!reply) run.narration.violation("an honest guest's request is not answered");
      latencies.push_back(reply->received - sent);
    });
  }
  if (!run.world.scheduler.run_until([&] { return latencies.size() == asked; }, 10s))
    run.narration.violation("an honest guest's request is never answered");
  std::ranges::sort(latencies);
  return latencies;
}

}  // namespace

uint64_t stolen_cpu(uint64_t seed, bool tracing, Duration length) {
  Simulation::Setup setup = draw_quiet_setup(seed);
  setup.fleet.has_shared_disk = false;
  setup.fleet.spare_memory_mib = kTightMemoryMib;
  Simulation run(seed, tracing, setup);
  run.fleet.stop_recording();
  SimulatedRig rig(run);
  TERCET_CHECK(rig.deploy({key::SpyRole::kReceiver, "honest", {"h1", "h2", "h3"}, 600}));
  const Duration gap = seed % 2 == 0 ? 5ms : 45ms;
  const auto time_for = [&](Duration span) {
    return time_replies(run, rig, gap, run.world.scheduler.now() + span);
  };
  time_for(2s);
  steal_a_third(run, Random(seed), run.world.scheduler.now() + length);
  const std::vector<Duration> amid = time_for(length);
  time_for(10s);
  const std::vector<Duration> after = time_for(2s);
  const GuestReport report = run.report_of(rig.receiver()).value();
  fmt::print("seed {}: p50 {} ms, p99 {} ms; {} slips, {:.0f} bits; 10 s later, p50 {} ms\n", seed,
             amid[amid.size() / 2] / 1ms, amid[amid.size() * 99 / 100] / 1ms, report.slips,
             report.leak.value.bits_owed(), after[after.size() / 2] / 1ms);
  if (after.back() > 25ms) run.narration.violation("a wait has outlasted the stalls");
  return run.narration.fingerprint();
}

uint64_t noisy_machines(uint64_t seed, bool tracing, Duration length) {
  return time_a_guest_amid_noise(seed, tracing, length, Help::kBystanders);
}

uint64_t noisy_machines_with_room(uint64_t seed, bool tracing, Duration length) {
  return time_a_guest_amid_noise(seed, tracing, length, Help::kBystandersAndRoom);
}

uint64_t noisy_machines_with_no_bystanders(uint64_t seed, bool tracing, Duration length) {
  return time_a_guest_amid_noise(seed, tracing, length, Help::kNone);
}

}  // namespace tercet::sim
