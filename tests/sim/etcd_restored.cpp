#include "sim/etcd_restored.h"

#include <algorithm>

#include "common/base/probe.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

using Guests = std::map<GuestId, cluster::GuestRecord>;

// Long enough for every host to have heard what etcd last said.
constexpr Duration kCalm = 1500ms;

void stop(Simulation& run, const std::string& name) {
  run.await("a leader", 10s, [&] { return run.fleet.leader(); });
  run.fleet.leader()->controller()->controller().stop(name, {}, [](const auto&) {});
}

bool has_same_seats(const Guests& guests, const cluster::GuestRecord& other) {
  const auto found = guests.find(other.spec.id);
  return found != guests.end() &&
         std::ranges::equal(found->second.assignment.seats, other.assignment.seats, {},
                            &Member::host, &Member::host) &&
         found->second.lineage.swaps == other.lineage.swaps;
}

// All that the copy will not know of. Hosts that are switched off miss their tombstones.
void let_time_go_by(Simulation& run, Nemesis& nemesis) {
  if (run.random.percent(70)) run.deploy("newer");
  for (uint64_t events = run.random.below(5); events > 0; --events) {
    run.send_traffic(1s);
    const uint64_t what = run.random.below(10);
    if (what < 3) nemesis.kill(nemesis.some_gateway(), 100ms);
    if (what >= 3 && what < 6) nemesis.kill(nemesis.some_host(), 1s);
    if (what >= 6 && what < 9) nemesis.cut_power(nemesis.some_host(), kForGood);
    if (what == 9 && run.census.guests().size() > 1) stop(run, "tally1");
    run.pass(1200ms);
  }
  run.send_traffic(500ms);
  run.pass(kCalm);
}

// Under running nodes, or with all of them switched off. Either way all run afterwards.
void restore(Simulation& run, const Etcd::Copy& copy) {
  run.narration.say("FAULT: etcd is restored to revision {}", copy.history.size() + 1);
  run.world.etcd.available = false;
  run.pass(kCalm);
  if (run.random.percent(50)) {
    for (Machine& machine : run.fleet.machines()) run.fleet.cut_power(machine);
  }
  run.world.etcd.restore(copy);
  run.census.recount();
  run.world.etcd.available = true;
  for (Machine& machine : run.fleet.machines()) run.fleet.start(machine);
  run.pass(kCalm);
}

}  // namespace

// The clients' histories catch a stale ledger when it answers, and lost inputs at the end.
uint64_t etcd_restored(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup(seed);
  setup.fleet.hosts = setup.fleet.labels = 10;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  // It goes by the seats that etcd names.
  run.clients.on_acknowledged = [](GuestId, const Errand&) {};
  warm_up(run);
  if (run.random.percent(30)) nemesis.kill(nemesis.some_host(), 500ms);
  if (run.random.percent(50)) run.deploy("starting");
  run.pass(run.random.spread(5ms, 300ms));
  const Etcd::Copy old = run.world.etcd.copy();
  const Guests of_old = run.census.guests();

  let_time_go_by(run, nemesis);
  run.world.etcd.available = false;
  run.pass(2 * run.world.etcd.timeout);
  const Etcd::Copy newest = run.world.etcd.copy();
  const Guests of_newest = run.census.guests();
  const auto released_by_newest = run.retention.released;

  restore(run, old);
  run.deploy("meanwhile");
  for (const auto& [guest, record] : of_old) {
    if (!of_newest.contains(guest)) continue;
    run.clients.send_burst(guest, 20, 2s);
    if (!has_same_seats(of_newest, record)) continue;
    TERCET_PROBE("story: a guest serves on under an old etcd");
    run.await("a guest whose seats have not moved", 10s,
              [&, id = guest] { return run.healthy(id); });
  }
  run.pass(2500ms);
  if (run.random.percent(50)) {
    for (Machine* host : run.fleet.with_role(Role::kHost)) run.fleet.cut_power(*host);
    for (Machine* host : run.fleet.with_role(Role::kHost)) run.fleet.start(*host);
    run.pass(3s);
  }

  // For a guest that served and changed seats meanwhile, the newest copy is now an old one.
  run.world.etcd.available = false;
  run.pass(2 * run.world.etcd.timeout);
  std::vector<std::string> given_up;
  for (const auto& [guest, record] : run.census.guests()) {
    if (!of_newest.contains(guest) || has_same_seats(of_old, record)) continue;
    given_up.push_back(record.spec.name);
  }
  run.retention.released.insert(released_by_newest.begin(), released_by_newest.end());
  restore(run, newest);
  for (const std::string& name : given_up) stop(run, name);

  nemesis.heal();
  run.may_keep_replicas = true;
  run.demand_progress();
  return run.narration.fingerprint();
}

uint64_t etcd_older_than_upgrade(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = 6;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const auto upgrade = [&](Duration time) {
    run.upgrade(guest, run.random);
    run.send_traffic(time);
    run.pass(time);
  };
  warm_up(run);
  if (run.random.percent(40)) upgrade(run.random.spread(5ms, 3s));
  const Etcd::Copy old = run.world.etcd.copy();
  const Guests of_old = run.census.guests();
  run.pass(3s);
  for (uint64_t upgrades = run.random.between(1, 3); upgrades > 0; --upgrades) upgrade(4s);
  run.await("the upgrades to end", 60s, [&] { return !run.census.find(guest)->spec.upgrade; });
  run.pass(kCalm);
  if (!has_same_seats(of_old, *run.census.find(guest))) return conclude(run, nemesis);

  restore(run, old);
  run.await("the guest to serve on", 10s, [&] { return run.healthy(guest); });
  nemesis.kill(*seats_of(run, guest)[0], kForGood);
  run.pass(100ms);
  run.await("a new seat", 10s, [&] { return run.healthy(guest); });
  upgrade(4s);
  nemesis.heal();
  run.may_keep_replicas = true;
  run.demand_progress();
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
