#include "sim/noisy_neighbour.h"

#include <algorithm>
#include <array>

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

struct Observed {
  std::vector<Bytes> histories;  // By the guests.
  std::vector<Instant> answers;  // By their clients: when each request was first answered.
  bool is_scheduled = false;
  std::string usage;  // By the tenant, at the end.
};

// With the short tick, healthy hosts miss one now and then, and a third may be what hides that.
bool has_time_to_spare(const Timing& timing) { return timing.tick >= 5ms; }

enum class Calls { kNone, kMany };
// Whose host is noisy, if only one is.
enum class Victim { kSeat, kStandby };

// The moment at which a second copy arrives is known to leak, so that server goes by when the
// client asked. Scheduled release must hold even against one that echoes when it was called.
void serve_calls(Simulation& run) {
  run.clients.call_ends_at = [&run](const Errand& errand) {
    const Duration thought = Random(errand.order.token).spread(100us, 100ms);
    return run.timing().release == ReleaseRule::kScheduled ? run.world.scheduler.now() + thought
                                                           : errand.first_sent + 50ms + thought;
  };
}

// A batch that waits for logged proposals has its replies a little later.
void demand_offers(Simulation& run) {
  if (!has_time_to_spare(run.timing()) || run.timing().delay >= run.timing().tick) return;
  run.on_event = [&run](Machine&, GuestId, const trace::Event& event) {
    const auto* decided = std::get_if<trace::Decided>(&event);
    if (!decided || decided->ahead) return;
    run.narration.violation("two healthy seats did not offer for batch {}", decided->batch.index);
  };
}

Observed collect(Simulation& run, GuestId guest, size_t noisy_hosts) {
  std::vector<const Errand*> lasts;
  for (const auto& [id, record] : run.census.guests()) {
    lasts.push_back(&run.clients.send(id, kTallyHistory, 0, {}));
  }
  run.pass(500ms);
  Observed observed{.is_scheduled = run.timing().is_scheduled(), .usage = usage_of(run, guest)};
  for (const Errand* last : lasts) {
    if (!last->answered) run.narration.violation("{} noisy hosts hold up a reply", noisy_hosts);
    observed.histories.push_back(last->reply);
  }
  for (const Errand& errand : run.clients.history_of(guest).errands()) {
    if (observed.is_scheduled || has_time_to_spare(run.timing()))
      observed.answers.push_back(errand.acknowledged.value_or(Instant{}));
  }
  return observed;
}

// The arrivals are the same whatever the noise.
Observed observe_beside(size_t noisy_hosts, Calls calls, Victim victim, uint64_t seed, bool tracing,
                        uint64_t& fingerprint) {
  // With no host to move to, a replica that falls past the bound rightly pauses delivery.
  Simulation::Setup setup = draw_setup(seed);
  setup.large_guests = victim == Victim::kStandby;
  const bool has_spare = setup.large_guests || setup.guests > 1 || Random(seed).percent(60);
  if (!has_spare) setup.fleet.hosts = 3;
  if (calls == Calls::kMany && seed % 2 == 0) setup.spec.timing.release = ReleaseRule::kScheduled;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  run.clients.makes_calls = calls == Calls::kMany;
  run.clients.repeats = false;
  serve_calls(run);
  const GuestId guest = run.census.guests().begin()->first;
  Machine* standby = setup.large_guests ? &await_fourth_seat(run, guest) : nullptr;
  std::vector<Machine*> seats = seats_of(run, guest);
  Random noise = run.random.fork();
  if (noisy_hosts < 2) demand_offers(run);

  constexpr std::array kNoises = {&Nemesis::pause, &Nemesis::slow_cpu, &Nemesis::slow_disk,
                                  &Nemesis::slow_network};
  for (int round = 0; round < 5; ++round) {
    // A guest that is still busy with a burst cannot tell that a later median has moved, and after
    // the first round its rung may leave time for slow hosts. So the first round finds it idle.
    if (round > 0) send_burst(run, 6, 30ms);
    if (calls == Calls::kMany) run.clients.send(guest, kTallyCall, 0, {});
    // By the second of these, the offers of a paused host have lapsed.
    for (const Duration later : {0ms, 45ms}) {
      run.world.scheduler.after(later, [&] { run.clients.send(guest, kTallyCount, 0, {}); });
    }
    Machine& host = *seats[0];
    if (noisy_hosts == 1)
      (nemesis.*noise.pick(kNoises))(standby ? *standby : host,
                                     noise.spread(10ms, has_spare ? 3s : 400ms));
    if (noisy_hosts == 2) {
      nemesis.pause(host, 80ms);
      nemesis.pause(*seats[1], 90ms);
      if (seats.size() == kMostSeats) nemesis.pause(*seats[2], 90ms);
    }
    const Duration calm = run.random.spread(100ms, 1s);
    if (round > 0) run.send_traffic(calm);
    run.pass(calm);
  }
  const Observed observed = collect(run, guest, noisy_hosts);
  run.audit();
  fingerprint += run.narration.fingerprint();
  return observed;
}

uint64_t compare_neighbours(Calls calls, Victim victim, uint64_t seed, bool tracing) {
  const Scheduler timeless;
  const Narration narration(timeless, seed, tracing);
  uint64_t fingerprint = 0;
  const auto beside = [&](size_t noisy_hosts) {
    narration.say("WITH {} NOISY HOSTS", noisy_hosts);
    return observe_beside(noisy_hosts, calls, victim, seed, tracing, fingerprint);
  };
  const Observed quiet = beside(0);
  const Observed noisy = beside(1);
  if (noisy.histories != quiet.histories) {
    narration.violation("one noisy host changed what a guest observed");
  }
  if (noisy.usage != quiet.usage) {
    narration.violation("one noisy host changed the usage from {} to {}", quiet.usage, noisy.usage);
  }
  if (quiet.is_scheduled && noisy.answers != quiet.answers) {
    narration.violation("one noisy host moved a scheduled answer");
  }
  // The second copy's arrival carries the network's jitter, which is well under a tick.
  const auto on_one_tick = [](Instant one, Instant other) { return abs(one - other) < 2ms; };
  if (!std::ranges::equal(noisy.answers, quiet.answers, on_one_tick)) {
    narration.violation("one noisy host moved an answer to another tick");
  }
  // The control. On a schedule the grace covers these pauses, so only the clients can see them.
  const Observed slowed = beside(2);
  if (quiet.is_scheduled ? slowed.answers == quiet.answers : slowed.histories == quiet.histories)
    narration.violation("slowing all hosts but one moved nothing");
  return fingerprint;
}

}  // namespace

uint64_t noisy_neighbour(uint64_t seed, bool tracing) {
  return compare_neighbours(Calls::kNone, Victim::kSeat, seed, tracing);
}

uint64_t noisy_neighbour_with_calls(uint64_t seed, bool tracing) {
  return compare_neighbours(Calls::kMany, Victim::kSeat, seed, tracing);
}

uint64_t noisy_standby(uint64_t seed, bool tracing) {
  return compare_neighbours(seed % 3 == 0 ? Calls::kMany : Calls::kNone, Victim::kStandby, seed,
                            tracing);
}

}  // namespace tercet::sim
