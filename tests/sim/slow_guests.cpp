#include "sim/slow_guests.h"

#include <algorithm>
#include <set>

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

constexpr uint32_t kRoundsPerSlice = 25'000;

const Assignment& assignment_of(Simulation& run) {
  return run.census.guests().begin()->second.assignment;
}

// The learner is in a zone that no seat has, and replaces one of two seats that share theirs.
bool is_moving_to_a_third_zone(Simulation& run) {
  const Assignment& assignment = assignment_of(run);
  const auto seats_in_zone_of = [&](const HostId& host) {
    return std::ranges::count_if(assignment.seats, [&](const Member& seat) {
      return run.fleet.named(seat.host.value).zone == run.fleet.named(host.value).zone;
    });
  };
  return seats_in_zone_of(assignment.learner->member.host) == 0 &&
         seats_in_zone_of(assignment.learner->replaces) == 2;
}

}  // namespace

void make_guests_slow(Simulation::Setup& setup, Duration to_load, Duration per_slice) {
  setup.spec.mips = 2000;  // So that one entry holds many slices.
  setup.fleet.pace.cpu_costs = {{"host: loaded a module", to_load},
                                {"host: a guest used up its slice", per_slice}};
}

const Errand& send_slow_request(Simulation& run, GuestId guest, uint32_t slices) {
  return run.clients.send(guest, kTallyCompute, slices * kRoundsPerSlice, {});
}

uint64_t slow_request(uint64_t seed, bool tracing) {
  constexpr uint32_t kSlices = 16;
  Random random(seed * 37);
  const Duration to_load = random.spread(10ms, 8s);
  const Duration to_run = random.spread(1s, 30s);
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = 7;
  make_guests_slow(setup, to_load, to_run / kSlices);

  Simulation run(seed, tracing, setup);
  if (assignment_of(run).epoch.value != 1) run.narration.violation("a good start was given up");
  Nemesis nemesis(run);
  warm_up(run);
  const GuestId guest = run.census.guests().begin()->first;
  // No two hosts are quite alike.
  for (Machine* seat : seats_of(run, guest))
    seat->node->process.loop.pace.cpu_percent = random.between(96, 100);
  const Errand& slow = send_slow_request(run, guest, kSlices);
  run.pass(random.between(0ns, to_run));

  enum Loss { kNothing, kGateway, kPower, kHost };
  const auto loss = static_cast<Loss>(std::min<uint64_t>(random.below(6), kHost));
  run.narration.say("FAULT: loss of kind {}", static_cast<int>(loss));
  if (loss == kHost) take_away(run, nemesis, nemesis.some_host());
  if (loss == kGateway) take_away(run, nemesis, nemesis.some_gateway());
  if (loss == kPower) {
    for (Machine& machine : run.fleet.machines()) nemesis.cut_power(machine, 100ms);
  }

  const Errand& next = run.clients.send(guest, kTallyCount, 0, {});
  std::set<uint64_t> learners, racers, reserves, zone_moves;
  bool one_is_due = loss == kHost || loss == kPower;
  // The work is done twice at most: by the seats, and by one learner from the start.
  run.await("the guest to get over a slow request", 15s + to_load + 2 * to_run, [&] {
    const Assignment& assignment = assignment_of(run);
    if (assignment.learner) {
      // A gateway that is cut off hears no more from a seat that was just behind, and finds it
      // slow.
      if (loss == kGateway && assignment.epoch.value == 1) one_is_due = true;
      // A reserve may overtake a learner, by a later snapshot. That learner has not been given up.
      const uint64_t learner = assignment.learner->named_in;
      if (assignment.reserve) {
        const uint64_t reserve = assignment.reserve->named_in;
        if (learners.contains(reserve) && reserves.contains(learner)) racers.insert(learner);
        reserves.insert(reserve);
      }
      // A reserve that won from another zone has left two seats in one, and then one must move.
      const bool follows_a_race = !racers.empty() && is_moving_to_a_third_zone(run);
      if (!racers.contains(learner)) (follows_a_race ? zone_moves : learners).insert(learner);
    }
    return slow.answered && next.answered && run.healthy(guest);
  });
  if (learners.size() > (one_is_due ? 1 : 0) || racers.size() > 1 || zone_moves.size() > 1) {
    run.narration.violation("{} learners were tried on good hosts",
                            learners.size() + racers.size() + zone_moves.size());
  }
  nemesis.heal();
  run.pass(to_load + to_run);
  return conclude(run, nemesis);
}

uint64_t learner_starves(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = 7;
  make_guests_slow(setup, /*to_load=*/Random(seed).between(150ms, 600ms), /*per_slice=*/1ms);
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  if (Simulation::guests_are_large) await_fourth_seat(run, guest);
  warm_up(run);
  send_burst(run, 100, 4s);
  const bool has_four_seats = assignment_of(run).has_four_seats();
  nemesis.kill(nemesis.some_seat(), kForGood);
  // With four seats it takes a second loss to need a learner.
  if (has_four_seats) {
    run.pass(run.random.between(1ms, 100ms));
    const std::vector<Machine*> seats = seats_of(run, guest);
    nemesis.kill(*seats[seats.front()->node ? 0 : 1], kForGood);
  }
  const auto learner = [&] { return assignment_of(run).learner; };
  if (!run.world.scheduler.run_until([&] { return learner().has_value(); }, 1s)) {
    run.narration.violation("no learner");
  }
  nemesis.slow_cpu(run.fleet.named(learner()->member.host.value), kForGood);
  run.pass(5s);
  return conclude(run, nemesis, 2s);
}

uint64_t slow_tenant(uint64_t seed, bool tracing) {
  constexpr uint32_t kSlices = 16;
  constexpr size_t kGuests = 5;
  Simulation::Setup setup = draw_setup(seed);
  setup.guests = 0;
  setup.fleet.hosts = setup.fleet.labels = 3 * kGuests;
  setup.needs_three_seats = true;
  make_guests_slow(setup, /*to_load=*/1ms, /*per_slice=*/Duration(1s) / kSlices);
  Simulation run(seed, tracing, setup);
  const auto host = [](size_t number) { return HostId{fmt::format("h{}", number)}; };
  for (size_t n = 0; n < kGuests; ++n) {
    run.deploy(fmt::format("tally{}", n), n == 0 ? "bystander" : "slow",
               {host(3 * n + 1), host(3 * n + 2), host(3 * n + 3)});
    run.await("a guest to start", 5s, [&] {
      return run.census.guests().size() > n && run.healthy(run.census.guests().rbegin()->first);
    });
  }
  Nemesis nemesis(run);
  run.pass(1s);

  // Only long computations feel a smaller share of a core, so these hosts are good for others.
  const GuestId bystander = run.census.guests().begin()->first;
  for (const auto& [guest, record] : run.census.guests()) {
    if (guest == bystander) continue;
    seats_of(run, guest).front()->node->process.loop.pace.cpu_percent = 25;
    send_slow_request(run, guest, kSlices);
  }
  const auto has_a_slow_seat = [&](const auto& entry) {
    const std::vector<ReplicaReport> replicas = run.report_of(entry.first).value().replicas;
    return std::ranges::count(replicas, ReplicaState::kSlow, &ReplicaReport::state) != 0;
  };
  run.await("the slow guests to accuse their hosts", 3s, [&] {
    return std::ranges::count_if(run.census.guests(), has_a_slow_seat) == kGuests - 1;
  });
  run.pass(run.random.between(0ms, 500ms));

  Machine& paused = *seats_of(run, bystander).front();
  run.narration.say("FAULT: {} is paused", paused.name);
  nemesis.pause(paused, 3s);
  run.clients.send_burst(bystander, 100, 1s);
  run.await("the paused host to be left as slow", 400ms, [&] {
    const Assignment& assignment = assignment_of(run);
    return assignment.learner ||
           std::ranges::count(assignment.seats, HostId{paused.name}, &Member::host) == 0;
  });
  run.pass(5s);
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
