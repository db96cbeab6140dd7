#include "sim/zone_stories.h"

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

Simulation::Setup draw_setup_of_three_zones(uint64_t seed, bool has_four_replicas) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.spec.asks_for_four_replicas = {has_four_replicas};
  setup.needs_three_seats = !has_four_replicas;
  setup.large_guests = false;
  setup.fleet.hosts = setup.fleet.labels = 9;
  setup.fleet.zones = 3;
  return setup;
}

void kill_hosts_of(const std::string& zone, Simulation& run, Nemesis& nemesis, Duration lasts) {
  for (Machine* host : run.fleet.with_role(Role::kHost)) {
    if (host->zone == zone) nemesis.kill(*host, lasts);
  }
}

void do_without_z1(Simulation& run, Nemesis& nemesis, GuestId guest, Duration lasts) {
  warm_up(run);
  kill_hosts_of("z1", run, nemesis, lasts);
  run.await("the seats to leave the zone", 5s, [&] {
    return run.healthy(guest) &&
           std::ranges::count(seats_of(run, guest), "z1", &Machine::zone) == 0;
  });
}

}  // namespace

uint64_t zone_lost_after_an_outage(uint64_t seed, bool tracing) {
  const bool has_four_replicas = seed % 2 == 0;
  Simulation run(seed, tracing, draw_setup_of_three_zones(seed, has_four_replicas));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  do_without_z1(run, nemesis, guest, 10s);
  if (has_four_replicas) await_fourth_seat(run, guest);

  const std::string doomed = seats_of(run, guest).front()->zone;
  const Duration alone = run.random.spread(20ms, 300ms);
  for (Machine* seat : seats_of(run, guest)) {
    if (seat->zone != doomed) nemesis.isolate(*seat, alone + 1ms);
  }
  send_burst(run, 10, alone);
  run.pass(alone);
  kill_hosts_of(doomed, run, nemesis, kForGood);
  nemesis.kill(nemesis.some_gateway(), kForGood);
  run.await("the guest to serve without the second zone", 30s, [&] { return run.healthy(guest); });
  return conclude(run, nemesis);
}

uint64_t lone_seat_fails(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_three_zones(seed, /*has_four_replicas=*/false));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  do_without_z1(run, nemesis, guest, kForGood);
  run.pass(3s);
  const std::vector<Machine*> seats = seats_of(run, guest);
  Machine& lone = **std::ranges::find_if(seats, [&](const Machine* seat) {
    return std::ranges::count(seats, seat->zone, &Machine::zone) == 1;
  });
  warm_up(run);
  if (seed % 2 == 0) {
    nemesis.flip_bit(lone, guest);
    run.send_traffic(3s);
    run.await("the seat to be rebuilt", 120s,
              [&] { return run.healthy(guest) && run.report_of(guest)->counters.divergences > 0; });
  } else {
    nemesis.kill(lone, kForGood);
    run.send_traffic(2s);
    run.await("the seat to be replaced", 2s, [&] {
      return run.healthy(guest) && std::ranges::count(seats_of(run, guest), &lone) == 0;
    });
  }
  run.await("the clients", 20s, [&] { return run.clients.idle(); });
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
