#include "sim/four_seats_stories.h"

#include "cluster/records/keys.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

Simulation::Setup draw_setup_of_four_seats(uint64_t seed, size_t hosts, bool has_zones) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.spec.asks_for_four_replicas = {true};
  setup.fleet.hosts = setup.fleet.labels = hosts;
  setup.fleet.zones = has_zones ? 3 : 0;
  return setup;
}

struct SeenWithFourSeats {
  Bytes history;  // Every input, with the guest's time of it.
  std::vector<std::optional<Instant>> answers;
  uint64_t slips = 0;
  Duration longest_pause{};
};

// The requests arrive at the same moments, whatever the faults.
SeenWithFourSeats watch_four_seats(bool has_faults, uint64_t seed, bool tracing,
                                   uint64_t& fingerprint) {
  constexpr Duration kRound = 8s;
  constexpr std::array kLosses = {&Nemesis::kill, &Nemesis::cut_power, &Nemesis::pause,
                                  &Nemesis::isolate, &Nemesis::stall_guests};
  Simulation::Setup setup = draw_setup_of_four_seats(seed, 4 + seed % 3, seed % 2 == 0);
  setup.spec.timing.tick = Timing{}.tick;
  setup.spec.timing.release = ReleaseRule::kScheduled;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  run.clients.makes_calls = run.clients.repeats = false;
  const GuestId guest = run.census.guests().begin()->first;
  await_fourth_seat(run, guest);
  Random faults = run.random.fork();
  for (int round = 0; round < 3; ++round) {
    run.send_traffic(kRound);
    warm_up(run);
    const Assignment& assignment = run.census.find(guest)->assignment;
    if (!assignment.has_four_seats() || !run.healthy(guest))
      run.narration.violation("the guest has not got its fourth seat back");
    Machine& host = run.fleet.named(assignment.seats[faults.below(kMostSeats)].host.value);
    if (has_faults) (nemesis.*faults.pick(kLosses))(host, faults.spread(20ms, 4s));
    run.pass(kRound);
  }
  const Errand& last = run.clients.send(guest, kTallyHistory, 0, {});
  run.await("the guest's history", 1s, [&] { return last.answered.has_value(); });
  const GuestReport report = run.report_of(guest).value();
  SeenWithFourSeats seen{last.reply, {}, report.slips, report.counters.longest_pause};
  for (const Errand& errand : run.clients.history_of(guest).errands())
    seen.answers.push_back(errand.acknowledged);
  fingerprint += conclude(run, nemesis);
  return seen;
}

}  // namespace

uint64_t four_seats_among_faults(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_four_seats(seed, 4 + seed % 3, seed % 2 == 0));
  Nemesis nemesis(run, seed % 5 == 0 ? 4s : 500ms);
  Random& random = run.random;
  const GuestId guest = run.census.guests().begin()->first;
  await_fourth_seat(run, guest);
  for (uint64_t faults = random.between(2, 16); faults > 0; --faults) {
    send_burst(run, random.below(6), 20ms);
    if (random.percent(30)) nemesis.drain(nemesis.some_seat(), random.spread(10ms, 500ms));
    run.pass(random.between(0ms, 30ms));
    random.percent(70) ? nemesis.strike() : nemesis.ambush();
    if (random.percent(15)) nemesis.kill(nemesis.some_gateway(), random.spread(1ms, 500ms));
    run.pass(random.spread(1ms, 1500ms));
  }
  conclude(run, nemesis);
  // An order to undo a drain may have been lost with a leader.
  run.await("every drain to be undone", 20s, [&] {
    for (const Machine* host : run.fleet.with_role(Role::kHost)) {
      if (Machine* leader = run.fleet.leader())
        leader->controller()->controller().drain({host->name}, false, [](const auto&) {});
    }
    return run.world.etcd.list(cluster::keys::kDrains).items.empty();
  });
  // The nemesis may have stopped the guest, or given its room to another.
  if (run.census.find(guest) && run.census.guests().size() == 1) await_fourth_seat(run, guest);
  return run.narration.fingerprint();
}

uint64_t four_seats_lose_a_host(uint64_t seed, bool tracing) {
  const Scheduler timeless;
  const Narration narration(timeless, seed, tracing);
  uint64_t fingerprint = 0;
  const SeenWithFourSeats calm = watch_four_seats(false, seed, tracing, fingerprint);
  const SeenWithFourSeats struck = watch_four_seats(true, seed, tracing, fingerprint);
  if (struck.longest_pause > 0ns) narration.violation("the loss of one host paused the guest");
  if (struck.slips != calm.slips) narration.violation("the loss of one host was a slip");
  if (struck.history != calm.history) narration.violation("the guest saw the loss of one host");
  if (struck.answers != calm.answers) narration.violation("a client saw the loss of one host");
  return fingerprint;
}

uint64_t four_seats_lose_a_zone(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_four_seats(seed, 9, /*has_zones=*/true));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const Machine& fourth = await_fourth_seat(run, guest);
  const std::string zone = seed % 3 == 0 ? seats_of(run, guest).front()->zone : fourth.zone;
  warm_up(run);
  // The newest inputs reach only the zone that is about to be lost.
  const Duration alone = run.random.spread(1ms, 100ms);
  for (Machine* seat : seats_of(run, guest)) {
    if (seat->zone != zone) nemesis.isolate(*seat, alone + 1ms);
  }
  send_burst(run, 10, alone);
  run.pass(alone);
  const bool is_silent = run.random.percent(50);
  const auto destroy = is_silent ? &Nemesis::cut_power : &Nemesis::kill;
  for (Machine* host : run.fleet.with_role(Role::kHost)) {
    if (host->zone == zone) (nemesis.*destroy)(*host, kForGood);
  }
  (nemesis.*destroy)(nemesis.some_gateway(), kForGood);
  run.send_traffic(2s);
  run.await("the guest to serve with a zone lost", 2s, [&] {
    const std::optional<GuestReport> report = run.report_of(guest);
    return report && report->state == GuestState::kServing;
  });
  await_fourth_seat(run, guest);
  run.await("the clients", 20s, [&] { return run.clients.idle(); });
  return conclude(run, nemesis);
}

uint64_t four_seats_lose_a_host_in_a_move(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_four_seats(seed, kMostSeats, /*has_zones=*/false));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  await_fourth_seat(run, guest);
  warm_up(run);
  run.await("the clients", 20s, [&] { return run.clients.idle(); });
  run.pass(1s);
  const Assignment before = run.census.find(guest)->assignment;
  // The two that stay well must not be zone mates.
  Machine& lost = await_fourth_seat(run, guest);
  std::vector<Machine*> others = seats_of(run, guest);
  std::erase(others, &lost);

  nemesis.retire(run.fleet.named(before.gateway.value), kForGood);
  const auto has_moved = [&] { return run.census.find(guest)->assignment.epoch > before.epoch; };
  if (!run.world.scheduler.run_until(has_moved, 2s)) run.narration.violation("it did not move");
  nemesis.pause(*others.front(), 600ms);
  run.pass(100ms);
  nemesis.kill(lost, kForGood);
  run.pass(50ms);
  expect_replies(run, "a reply with one seat slow and one lost", 300ms);
  return conclude(run, nemesis);
}

uint64_t four_seats_move_without_one(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_four_seats(seed, kMostSeats, /*has_zones=*/false));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const Machine& silent = await_fourth_seat(run, guest);
  warm_up(run);
  run.await("the clients", 20s, [&] { return run.clients.idle(); });
  run.pass(1s);
  const Assignment before = run.census.find(guest)->assignment;
  for (const Machine* gateway : run.fleet.with_role(Role::kGateway)) {
    nemesis.cut(gateway->name, silent.name, 10s);
    nemesis.cut(silent.name, gateway->name, 10s);
  }
  expect_replies(run, "a reply with one seat silent", 300ms);
  run.pass(protocol::kMaxGap + 50ms);

  nemesis.retire(run.fleet.named(before.gateway.value), kForGood);
  const auto has_moved = [&] { return run.census.find(guest)->assignment.epoch > before.epoch; };
  if (!run.world.scheduler.run_until(has_moved, 2s)) run.narration.violation("it did not move");
  run.pass(100ms);
  expect_replies(run, "a reply after a move with one seat silent", 300ms);
  return conclude(run, nemesis);
}

uint64_t four_seats_lose_three(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_four_seats(seed, 7 + seed % 3, seed % 2 == 0));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  await_fourth_seat(run, guest);
  warm_up(run);
  std::vector<Machine*> lost = seats_of(run, guest);
  lost.resize(run.random.between(2, 3));
  for (Machine* host : lost) {
    run.random.percent(50) ? nemesis.kill(*host, kForGood) : nemesis.cut_power(*host, kForGood);
  }
  run.send_traffic(3s);
  run.pass(3s);
  await_fourth_seat(run, guest);
  return conclude(run, nemesis, lost.size() == 2 ? std::optional(2s) : std::nullopt);
}

}  // namespace tercet::sim
