#include "sim/full_store_story.h"

#include "sim/scenes.h"

namespace tercet::sim {

// The guest traps if a booking fails, and the simulation takes that for a violation.
uint64_t full_store_among_faults(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.books_results = true;
  setup.spec.mips = 200;
  setup.spec.data_mib = 2;
  setup.needs_data_in_memory = true;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;

  for (uint64_t rounds = run.random.between(2, 4); rounds > 0; --rounds) {
    if (run.random.percent(30)) run.clients.send(guest, kTallyCallSlow, 0, {});
    for (uint64_t payments = run.random.between(5, 15); payments > 0; --payments) {
      run.clients.send(guest, kTallyCall, 0, {});
    }
    send_burst(run, 5, 200ms);
    run.pass(run.random.spread(1ms, 400ms));
    nemesis.strike();
    run.pass(run.random.spread(10ms, 3s));
  }
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
