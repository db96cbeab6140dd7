#include "sim/calls_story.h"

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

// The guest's gateway and seats, some of each or all.
void restart(Simulation& run, Nemesis& nemesis, GuestId guest) {
  std::vector<Machine*> machines = seats_of(run, guest);
  if (run.random.percent(60)) machines.resize(run.random.below(3));
  if (run.random.percent(75)) machines.push_back(&nemesis.some_gateway());
  for (Machine* machine : machines) {
    const Duration lasts = run.random.spread(1ms, 1500ms);
    run.narration.say("FAULT: {} restarts", machine->name);
    run.random.percent(50) ? nemesis.kill(*machine, lasts) : nemesis.cut_power(*machine, lasts);
  }
}

}  // namespace

uint64_t calls_across_restarts(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  Random random(seed * 31);
  if (random.percent(30)) setup.fleet.gateways = 1;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;

  // Now and then, thousands of calls come and go while a slow one is open.
  uint32_t fast_calls = random.percent(15) ? 5000 : 300;
  for (uint64_t rounds = random.between(1, 4); rounds > 0; --rounds) {
    run.clients.send(guest, kTallyCallSlow, 0, {});
    run.clients.send(guest, kTallyCallFast, fast_calls, {});
    run.pass(random.between(0ns, 10ms + fast_calls * 300us));
    fast_calls = 300;
    // The results of its calls wait in a busy guest's inbox, even across a checkpoint.
    if (random.percent(30)) {
      run.clients.send(guest, kTallyCompute, 20'000, {});
      run.pass(random.between(0ms, 150ms));
    }
    const uint64_t how = random.below(10);
    if (how < 6) restart(run, nemesis, guest);
    if (how == 6) nemesis.retire(nemesis.some_gateway(), 1s);
    if (how >= 7) nemesis.strike();
    run.pass(random.spread(10ms, 3s));
  }
  return conclude(run, nemesis);
}

uint64_t keyless_partner(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.has_real_callers = true;
  setup.fleet.gateways = 2 + seed / 2 % 2;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const bool gateways_fail = seed % 2 == 0;
  run.clients.call_attempts().forbids_repeats = true;
  run.clients.call_attempts().allows_unknown = gateways_fail;
  run.clients.makes_calls = false;  // History expects each of those to reach the partner.

  for (uint64_t rounds = run.random.between(2, 8); rounds > 0; --rounds) {
    run.clients.send(guest, kTallyCallSlow, 0, {});
    run.clients.send(guest, kTallyCallFast, 600, {});
    run.pass(run.random.spread(1ms, 100ms));
    const uint64_t how = run.random.below(gateways_fail ? 10 : 4);
    const Duration lasts = run.random.spread(10ms, 3s);
    if (how == 0) nemesis.pause(nemesis.some_seat(), lasts);
    if (how < 2) nemesis.kill(nemesis.some_seat(), lasts);
    if (how < 5) nemesis.move_guest(nemesis.some_gateway(), lasts);
    if (how == 4 || how == 5) nemesis.pause(nemesis.some_gateway(), lasts);
    if (how == 6 || how == 7) restart(run, nemesis, guest);
    if (how >= 8) nemesis.strike();
    run.pass(run.random.spread(10ms, 2s));
  }
  // The guest's report is a call too, and must not be lost with a gateway.
  nemesis.heal();
  run.pass(10s);
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
