#include "sim/wrong_calendars.h"

#include <cstring>

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

// A new gateway takes over: from all the seats, from two, or after all have restarted.
void begin_an_epoch(Simulation& run, Nemesis& nemesis) {
  const uint64_t how = run.random.below(3);
  const auto outage = [&] { return run.random.spread(10ms, 2s); };
  if (how == 0) {
    for (Machine& machine : run.fleet.machines()) nemesis.cut_power(machine, outage());
  } else {
    if (how == 1) nemesis.kill(nemesis.some_host(), outage());
    nemesis.kill(nemesis.some_gateway(), outage());
  }
  run.send_traffic(1s);
  run.pass(3s);
  for (const auto& [guest, record] : run.census.guests()) run.clients.repeat_old_requests(guest);
  run.pass(200ms);
}

// The guest was deployed within the run's first second or two.
void check_guests_clock(Simulation& run) {
  const GuestId guest = run.census.guests().begin()->first;
  const Errand& errand = run.clients.send(guest, kTallyCount, 0, {});
  run.await("the guest to tell the time", 5s, [&] { return !!errand.answered; });
  TallyEntry entry;
  std::memcpy(&entry, errand.reply.data(), sizeof entry);
  if (const Duration error = Duration(entry.now) - *errand.answered; abs(error) > 5s) {
    run.narration.violation("the guest's clock is off by {} s", to_seconds(error));
  }
}

}  // namespace

uint64_t one_wrong_calendar(uint64_t seed, bool tracing) {
  Random random(seed * 37);
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  // With three machines, the gateway always shares one with a seat.
  if (random.percent(60)) setup.fleet.labels = 3;
  const std::string label = random.percent(60) ? "m1" : "m2";
  if (random.percent(50)) setup.calendar_errors[label] = draw_calendar_error(random);

  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  warm_up(run);
  for (int round = 0; round < 2; ++round) {
    run.fleet.set_calendar_error(label, random.percent(80) ? draw_calendar_error(random) : 0ns);
    run.pass(random.spread(1ms, 3s));
    begin_an_epoch(run, nemesis);
  }
  const uint64_t fingerprint = conclude(run, nemesis);
  check_guests_clock(run);
  return fingerprint;
}

uint64_t all_calendars_wrong(uint64_t seed, bool tracing) {
  Random random(seed * 41);
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.labels = random.between(1, setup.fleet.hosts);
  const auto all_off_by = [&](Duration error) {
    std::map<std::string, Duration> errors;
    for (size_t number = 1; number <= setup.fleet.labels; ++number) {
      errors[fmt::format("m{}", number)] = error;
    }
    return errors;
  };
  if (random.percent(30)) setup.calendar_errors = all_off_by(draw_calendar_error(random));

  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  run.clients.calendar_may_be_wrong = [](const GuestSpec&) { return true; };
  warm_up(run);
  for (const Duration error : {draw_calendar_error(random), 0ns}) {
    for (const auto& [label, its_error] : all_off_by(error)) {
      run.fleet.set_calendar_error(label, its_error);
    }
    run.pass(random.spread(1ms, 3s));
    if (error != 0ns || random.percent(50)) begin_an_epoch(run, nemesis);
  }
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
