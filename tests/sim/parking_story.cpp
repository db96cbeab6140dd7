#include "sim/parking_story.h"

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

void demand_outputs_alone(Simulation& run, Nemesis& nemesis, GuestId guest, Machine& host,
                          bool has_a_call_open) {
  const Duration takes = run.random.between(1500ms, 2500ms);
  const Errand& taken = run.clients.send(guest, kTallyDefer, takes / 1us, {.keyed = false});
  run.pass(100ms);
  nemesis.kill(host, kForGood);
  run.pass(run.random.spread(20ms, 1200ms));
  const Errand& waiting = run.clients.send(guest, kTallyCount, 0, {.asks_saved = true});
  const Duration left = taken.first_sent + takes - run.world.scheduler.now();
  if (has_a_call_open) {
    run.pass(left + 400ms);
  } else {
    run.await("a reply while a replica is down and an input waits", left + 400ms,
              [&] { return !!taken.answered; });
  }
  if (!waiting.acknowledged) run.narration.violation("an input was not saved");
  if (waiting.answered) run.narration.violation("an input was delivered with a replica down");
}

void disturb(Simulation& run, Nemesis& nemesis, const std::vector<Machine*>& seats) {
  const Duration lasts = run.random.spread(1ms, 3s);
  switch (run.random.below(8)) {
    case 0:
      return nemesis.kill(nemesis.some_gateway(), lasts);
    case 1:
      return nemesis.retire(nemesis.some_gateway(), lasts);
    case 2:
      return nemesis.black_out(*seats[1], lasts);
    case 3:
      return nemesis.cut_power(*seats[1], lasts);
    case 4:
      return nemesis.pause(*seats[1], lasts);
    case 5:
      return nemesis.ambush();
    default:
      return nemesis.strike();
  }
}

uint64_t tell(uint64_t seed, bool tracing, bool has_a_call_open) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = 3;
  setup.fleet.gateway.reply_timeout = 10s;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const std::vector<Machine*> seats = seats_of(run, guest);
  warm_up(run);
  run.await("the first clients", 10s, [&] { return run.clients.idle(); });
  run.clients.send(guest, kTallyTick, run.random.spread(20ms, 2s) / 1us, {});
  if (has_a_call_open) run.clients.send(guest, kTallyCallSlow, 0, {});
  demand_outputs_alone(run, nemesis, guest, *seats[0], has_a_call_open);
  if (!has_a_call_open) run.clients.send(guest, kTallyCallSlow, 0, {});

  for (uint64_t rounds = run.random.between(1, 4); rounds > 0; --rounds) {
    const Duration span = run.random.spread(10ms, 4s);
    run.send_traffic(span);
    if (run.random.percent(70)) disturb(run, nemesis, seats);
    run.pass(span);
    if (run.random.percent(50)) continue;
    // It is back just long enough to see a recall begin.
    if (!seats[0]->host()) run.fleet.start(*seats[0]);
    run.pass(run.random.spread(1ms, 600ms));
    nemesis.kill(*seats[0], kForGood);
  }
  return conclude(run, nemesis);
}

uint64_t lose_two_disks(uint64_t seed, bool tracing, bool changes_gateway) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = 3;
  setup.fleet.gateways = 1;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const std::vector<Machine*> seats = seats_of(run, guest);
  warm_up(run);
  run.await("the first clients", 10s, [&] { return run.clients.idle(); });
  run.pass(run.random.spread(100ms, 5s));
  // Or the log may be cut, at an entry that the third lacks, before anything is parked.
  if (changes_gateway) run.pass(protocol::kSnapshotAge);
  run.random.percent(50) ? nemesis.kill(*seats[0], kForGood)
                         : nemesis.cut_power(*seats[0], kForGood);
  if (changes_gateway) run.pass(5s);  // Likewise: until it is down, inputs are still delivered.
  for (uint64_t rounds = run.random.between(1, 8); rounds > 0; --rounds) {
    run.clients.send(guest, kTallyCount, 0, {.asks_saved = true});
    run.pass(run.random.spread(100ms, 5s));
    if (!changes_gateway || (rounds > 1 && run.random.percent(50))) continue;
    run.random.percent(50) ? nemesis.kill(nemesis.some_gateway(), 100ms)
                           : nemesis.retire(nemesis.some_gateway(), 100ms);
    run.pass(8s);
  }
  // The third may be back in time to be sent for a snapshot that then never comes.
  if (run.random.percent(50)) {
    run.fleet.start(*seats[0]);
    run.pass(run.random.between(0ms, 300ms));
  }
  for (Machine* host : {seats[1], seats[2]}) {
    nemesis.cut_power(*host, run.random.spread(1ms, 5s));
    run.custody.note_damage(*host);
    host->disk.restore({});
  }
  run.pass(run.random.spread(1ms, 3s));
  run.fleet.start(*seats[0]);
  run.pass(run.random.spread(1ms, 3s));
  return conclude(run, nemesis);
}

}  // namespace

uint64_t two_disks_lost_in_a_pause(uint64_t seed, bool tracing) {
  return lose_two_disks(seed, tracing, false);
}
uint64_t two_disks_lost_under_a_new_gateway(uint64_t seed, bool tracing) {
  return lose_two_disks(seed, tracing, true);
}

uint64_t outputs_go_on(uint64_t seed, bool tracing) { return tell(seed, tracing, false); }
uint64_t outputs_behind_a_result(uint64_t seed, bool tracing) { return tell(seed, tracing, true); }

}  // namespace tercet::sim
