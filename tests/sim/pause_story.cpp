#include "sim/pause_story.h"

#include "sim/scenes.h"

namespace tercet::sim {

uint64_t pause_as_clients_see_it(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.controllers = 2;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  run.pass(4s);  // A controller that has just started does not stand.
  warm_up(run);

  Instant replied_at = run.world.scheduler.now();
  run.clients.on_answer = [&](const Errand&, const gateway::Answer& answer) {
    if (answer.verdict == gateway::Verdict::kReplied) replied_at = run.world.scheduler.now();
  };
  Machine& victim = seed % 2 == 0 ? nemesis.some_seat() : nemesis.some_gateway();
  if (seed % 4 >= 2) take_away(run, nemesis, *run.fleet.leader());
  take_away(run, nemesis, victim);
  for (Duration passed{}; passed < 6s; passed += 20ms) {
    run.clients.send(guest, kTallyCount, 0, {});
    run.pass(20ms);
    if (run.world.scheduler.now() - replied_at > 2s)
      run.narration.violation("no client had a reply for 2 s");
  }
  run.clients.on_answer = nullptr;
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
