#include "sim/full_store_story.h"

#include "common/base/hash.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

// Once the guest owes a booking, its timer's commits wait for this too.
void raise_quota(Simulation& run, GuestId guest) {
  const uint32_t raised_mib = run.spec_with_env(guest).data_mib + 6;
  constexpr int kMostTries = 20;
  for (int tries = 0; run.spec_with_env(guest).data_mib < raised_mib; ++tries) {
    if (tries == kMostTries) return run.narration.violation("the quota was never raised");
    const GuestSpec spec = run.spec_with_env(guest);
    if (Machine* leader = run.fleet.leader(); leader && !spec.upgrade) {
      controller::UpgradeOrder order{to_hex(run.random.bytes(4)), spec, {revision_of(spec)}};
      order.upgrade.terms.value.keeps_running = true;
      order.upgrade.to.data_mib = raised_mib;
      leader->node->process.loop.defer([leader, order] {
        leader->controller()->controller().upgrade(order, [](const auto&) {});
      });
    }
    run.pass(2s);
  }
}

}  // namespace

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
  nemesis.heal();
  run.await("the guest to be whole", 120s, [&] { return run.healthy(guest); });
  raise_quota(run, guest);
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
