#include "sim/upgrades_story.h"

#include "cluster/records/env_encryption.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

void strike(Simulation& run, Nemesis& nemesis) {
  const Duration lasts = run.random.spread(1ms, 2s);
  const uint64_t how = run.random.below(8);
  run.narration.say("FAULT: of kind {}, for {:.0f} ms", how, to_milliseconds(lasts));
  if (how == 0) nemesis.kill(nemesis.some_host(), lasts);
  if (how == 1) nemesis.cut_power(nemesis.some_gateway(), lasts);
  if (how == 2 && run.fleet.leader()) nemesis.kill(*run.fleet.leader(), lasts);
  if (how == 3) {
    for (Machine& machine : run.fleet.machines()) nemesis.cut_power(machine, lasts / 8);
  }
  if (how == 4) nemesis.ambush();
  if (how >= 5) nemesis.strike();
}

Simulation::Setup draw_setup_for_upgrades(uint64_t seed, Random& random) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  // So that snapshots fall inside upgrades, and between a request and its crash.
  if (random.percent(60)) setup.fleet.gateway.checkpoint_ages = {random.spread(4ms, 40ms), 0ms};
  return setup;
}

void crash_upgrade_and_strike(Simulation& run, Nemesis& nemesis, Random& random) {
  const GuestId guest = run.census.guests().begin()->first;
  send_burst(run, 8, 100ms);
  run.clients.send(guest, kTallyCrash, random.below(30'000), {});
  if (random.percent(20)) run.clients.send(guest, kTallyCallFast, 300, {});
  run.upgrade(guest, random);
  run.pass(random.spread(1ms, 400ms));
  if (random.percent(80)) strike(run, nemesis);
  send_burst(run, 4, 100ms);
  // Long enough, now and then, for etcd to let go of the modules that are retired.
  run.pass(random.percent(5) ? 90s : random.spread(10ms, 3s));
}

// A restart would show in the guest's history, as an upgrade that nobody ordered.
void change_settings(Simulation& run, GuestId guest, Random& random) {
  Machine* leader = run.fleet.leader();
  if (!leader) return;
  const GuestSpec spec = run.spec_with_env(guest);
  if (cluster::is_env_encrypted(spec)) return;
  controller::UpgradeOrder order{to_hex(random.bytes(4)), spec, {revision_of(spec)}};
  order.upgrade.terms.value.keeps_running = true;
  order.upgrade.to.memory_mib += random.below(2);
  order.upgrade.to.data_mib += random.below(20);
  order.upgrade.to.key_limit += random.below(100);
  run.narration.say("new settings for guest {} are asked for", guest);
  const auto hear = [&run](const controller::Outcome<controller::GuestStatus>& outcome) {
    if (!outcome && outcome.error().kind == controller::Refusal::Kind::kUndone)
      run.narration.violation("new settings were refused: {}", outcome.error().message);
  };
  leader->node->process.loop.defer(
      [leader, order, hear] { leader->controller()->controller().upgrade(order, hear); });
}

}  // namespace

uint64_t new_settings_among_faults(uint64_t seed, bool tracing) {
  Random random(seed * 41);
  Simulation run(seed, tracing, draw_setup_for_upgrades(seed, random));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const uint32_t manner_of_crash = Simulation::guests_listen ? TALLY_DROPS_RESULTS : 0;

  warm_up(run);
  for (uint64_t rounds = random.between(1, 5); rounds > 0; --rounds) {
    change_settings(run, guest, random);
    // They take effect after about half a second.
    run.pass(random.between(400ms, 520ms));
    run.clients.send(guest, kTallyCall, 0, {});
    run.pass(random.between(0ms, 10ms));
    run.clients.send(guest, kTallyCrash, manner_of_crash + random.below(100'000), {});
    send_burst(run, 8, 100ms);
    run.pass(random.spread(1ms, 200ms));
    if (random.percent(80)) strike(run, nemesis);
    if (random.percent(30)) run.upgrade(guest, random);
    run.pass(random.spread(10ms, 3s));
  }
  return conclude(run, nemesis);
}

uint64_t upgrades_among_faults(uint64_t seed, bool tracing) {
  Random random(seed * 31);
  Simulation run(seed, tracing, draw_setup_for_upgrades(seed, random));
  Nemesis nemesis(run);

  warm_up(run);
  for (uint64_t rounds = random.between(1, 6); rounds > 0; --rounds) {
    crash_upgrade_and_strike(run, nemesis, random);
  }
  return conclude(run, nemesis);
}

uint64_t new_format_among_faults(uint64_t seed, bool tracing) {
  Random random(seed * 37);
  Simulation::Setup setup = draw_setup_for_upgrades(seed, random);
  setup.fleet.formats.newest = number_of(kOldestFormat);
  setup.needs_data_in_memory = true;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);

  warm_up(run);
  crash_upgrade_and_strike(run, nemesis, random);
  run.fleet.install_release();
  for (Machine& machine : run.fleet.machines()) {
    nemesis.kill(machine, random.spread(1ms, 500ms));
    send_burst(run, 2, random.spread(1ms, 1s));
  }
  for (uint64_t rounds = random.between(1, 4); rounds > 0; --rounds) {
    crash_upgrade_and_strike(run, nemesis, random);
  }
  return conclude(run, nemesis);
}

uint64_t upgrade_outlives_gateway(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  // So that the next gateway's log no longer has the order.
  setup.fleet.gateway.checkpoint_ages = {20ms, 0ms};
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;

  warm_up(run);
  run.clients.send(guest, kTallyDefer, run.random.between(800'000, 2'000'000), {});
  run.upgrade(guest, run.random);
  send_burst(run, 20, 1s);
  run.pass(1s);
  nemesis.kill(nemesis.some_gateway(), 1s);
  run.await("another gateway", 5s, [&] { return run.healthy(guest); });
  for (Machine* seat : seats_of(run, guest))
    nemesis.stall_guests(*seat, run.random.spread(100ms, 1s));
  send_burst(run, 10, 1s);
  run.pass(2s);
  return conclude(run, nemesis);
}

uint64_t upgrades_unheard(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = kSeats;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;

  warm_up(run);
  Machine& deaf = *seats_of(run, guest).front();
  run.narration.say("FAULT: {} hears neither etcd nor the controllers", deaf.name);
  nemesis.cut(Etcd::kMachine, deaf.name, kForGood);
  for (const Machine* controller : run.fleet.with_role(Role::kController)) {
    nemesis.cut(controller->name, deaf.name, kForGood);
  }
  for (uint64_t rounds = run.random.between(1, 3); rounds > 0; --rounds) {
    run.upgrade(guest, run.random);
    send_burst(run, 4, 2s);
    // Long enough, now and then, for etcd to let go of a module that nobody seems to need.
    run.pass(run.random.percent(10) ? 90s : run.random.spread(1s, 10s));
    if (run.random.percent(30)) strike(run, nemesis);
  }
  return conclude(run, nemesis);
}

uint64_t upgrade_and_old_disk(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = kSeats;
  setup.fleet.gateway.checkpoint_ages = {20ms, 0ms};
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const auto spec = [&]() -> const GuestSpec& { return run.census.find(guest)->spec; };

  warm_up(run);
  run.pass(1s);
  Machine& host = *seats_of(run, guest).front();
  run.upgrade(guest, run.random);
  run.await("the order", 1s, [&] { return spec().upgrade.has_value(); });
  // It logs the upgrade and the checkpoint after that, and has run neither when its disk is copied.
  run.pass(480ms);
  nemesis.stall_guests(host, 400ms);
  run.pass(run.random.between(100ms, 390ms));
  const FakeDisk::Image old = host.disk.image();
  run.await("etcd to let go of the retired module", 20s, [&] {
    const std::optional<GuestReport> report = run.report_of(guest);
    const auto only_counts = [&](const RetiredModule& retired) {
      return retired.module == spec().module && retired.by_upgrade > spec().revision && report &&
             report->settled_upgrade >= retired.by_upgrade;
    };
    return !spec().upgrade && std::ranges::all_of(spec().retired, only_counts);
  });

  run.narration.say("FAULT: {} comes back with an old disk", host.name);
  nemesis.kill(host, run.random.spread(1ms, 1s));
  host.disk.restore(old);
  run.custody.note_damage(host);
  run.pass(run.random.spread(1ms, 2s));
  send_burst(run, 5, 1s);
  return conclude(run, nemesis);
}

uint64_t upgrade_and_lost_module(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = kSeats;
  setup.fleet.gateway.checkpoint_ages = {20ms, 0ms};
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const auto spec = [&]() -> const GuestSpec& { return run.census.find(guest)->spec; };
  warm_up(run);
  run.pass(1s);
  const std::string old_module = "module-" + spec().module;
  const std::vector<Machine*> seats = seats_of(run, guest);
  Machine& host = *seats.front();

  run.upgrade(guest, run.random);
  run.await("the order", 1s, [&] { return spec().upgrade.has_value(); });
  const auto has_ended = [&] {
    const std::optional<GuestReport> report = run.report_of(guest);
    return report && report->upgrade.number > 0;
  };
  if (!run.world.scheduler.run_until(has_ended, 20s)) run.narration.violation("no upgrade ended");

  // The leader hears of the outcome late, so the host restarts on the old revision.
  run.narration.say("FAULT: {} restarts without its module, cut off from the others", host.name);
  for (const Machine* controller : run.fleet.with_role(Role::kController))
    nemesis.cut(nemesis.some_gateway().name, controller->name, 300ms);
  for (const Machine* other : seats) nemesis.cut(host.name, other->name, kForGood);
  nemesis.kill(host, 1ms);
  FakeDisk::Image image = host.disk.image();
  image.erase(old_module);
  host.disk.restore(image);
  run.custody.note_damage(host);
  run.send_traffic(8s);
  run.pass(8s);
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
