#include "sim/fleet_stories.h"

#include <algorithm>

#include "sim/scenes.h"

namespace tercet::sim {
namespace {

Simulation::Setup draw_zoned_setup(uint64_t seed, size_t hosts, size_t gateways, size_t guests) {
  Simulation::Setup setup = draw_setup(seed);
  setup.guests = guests;
  setup.fleet.hosts = hosts;
  setup.fleet.labels = hosts / 2;
  setup.fleet.gateways = gateways;
  setup.fleet.zones = 3;
  setup.fleet.slots = 16;
  return setup;
}

uint64_t lose_a_zone(uint64_t seed, bool tracing, int slowness) {
  Simulation run(seed, tracing, draw_zoned_setup(seed, 120, 15, 360));
  run.fleet.stop_recording();
  run.pass(4s);
  run.world.fabric.cpu = {
      .per_message = slowness * 50us, .per_kib = slowness * 100us, .per_handshake = slowness * 4ms};

  size_t needed = 0, made = 0;
  std::map<GuestId, Epoch> epochs;
  for (const auto& [guest, record] : run.census.guests()) {
    needed += 1 + (run.fleet.named(record.assignment.gateway.value).zone == "z1");
    epochs[guest] = record.assignment.epoch;
  }
  run.census.on_members = [&, pass_on = run.census.on_members](GuestId guest, const auto& before,
                                                               const auto& after) {
    for (const HostId& host : after) made += std::ranges::count(before, host) == 0;
    pass_on(guest, before, after);
  };
  for (Machine& machine : run.fleet.machines()) {
    if (machine.zone == "z1" && machine.role != Role::kController) run.fleet.kill(machine);
  }
  run.pass(1s);
  run.await("every guest to serve", 30s, [&] {
    return std::ranges::all_of(epochs, [&](const auto& guest) { return run.healthy(guest.first); });
  });
  for (const auto& [guest, record] : run.census.guests()) {
    made += record.assignment.epoch.value - epochs.at(guest).value;
  }
  run.narration.say("{} moves were made, and {} needed", made, needed);
  if (5 * made > 6 * needed)
    run.narration.violation("{} moves were made, where {} were needed", made, needed);
  return run.narration.fingerprint();
}

}  // namespace

uint64_t zone_lost_with_little_cpu(uint64_t seed, bool tracing) {
  return lose_a_zone(seed, tracing, 1);
}

uint64_t zone_lost_with_less_cpu(uint64_t seed, bool tracing) {
  return lose_a_zone(seed, tracing, 2);
}

uint64_t both_leaders_lost(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_zoned_setup(seed, 120, 15, 360);
  setup.fleet.labels = setup.fleet.hosts / 6;
  Simulation run(seed, tracing, setup);
  run.fleet.stop_recording();
  run.pass(4s);
  Nemesis nemesis(run);
  const Assignment first = run.census.guests().begin()->second.assignment;
  std::vector<GuestId> orphans;
  for (const auto& [guest, record] : run.census.guests()) {
    if (record.assignment.gateway == first.gateway) orphans.push_back(guest);
  }

  Machine& leader = *run.fleet.leader();
  const std::string label = run.fleet.named(first.seats.front().host.value).label;
  nemesis.stop_etcd(leader, 1600ms);  // Two rounds of its election, after a split vote.
  nemesis.cut_power(leader, kForGood);
  nemesis.cut_power(run.fleet.named(first.gateway.value), kForGood);
  for (Machine* host : run.fleet.with_role(Role::kHost)) {
    if (host->label == label) nemesis.cut_power(*host, kForGood);
  }
  run.await("every guest of the lost machine to serve", 2s, [&] {
    return std::ranges::all_of(orphans, [&](GuestId guest) {
      const std::optional<GuestReport> report = run.report_of(guest);
      return report && report->state == GuestState::kServing;
    });
  });
  return run.narration.fingerprint();
}

uint64_t fourth_zone_lost(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_zoned_setup(seed, 80, 8, 120);
  setup.fleet.zones = 4;
  setup.fleet.controllers = 3;
  setup.spec.asks_for_four_replicas = {true};
  Simulation run(seed, tracing, setup);
  run.fleet.stop_recording();
  const auto all = [&](const auto& holds) {
    return std::ranges::all_of(run.census.guests(), holds);
  };
  run.await("every guest to have four seats", 30s, [&] {
    return all([](const auto& guest) { return guest.second.assignment.has_four_seats(); });
  });
  run.pass(2s);

  Nemesis nemesis(run);
  Machine& leader = *run.fleet.leader();
  const std::string zone = leader.zone;
  run.world.etcd.timeout = 150ms;    // The real client asks another member after so long.
  nemesis.stop_etcd(leader, 800ms);  // One round of its election, at the longest.
  for (Machine& machine : run.fleet.machines()) {
    if (machine.zone == zone) nemesis.cut_power(machine, kForGood);
  }
  run.await("every guest to serve", 2s, [&] {
    return all([&](const auto& guest) {
      const std::optional<GuestReport> report = run.report_of(guest.first);
      return report && report->state == GuestState::kServing;
    });
  });
  return run.narration.fingerprint();
}

uint64_t leader_out_of_reach(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.controllers = 2 + seed % 2;
  // The request is not repeated, so the gateway must not give it up before the story does.
  setup.fleet.gateway.reply_timeout = 10s;
  Simulation run(seed, tracing, setup);
  const GuestId guest = run.census.guests().begin()->first;
  run.pass(4s);
  warm_up(run);

  Nemesis nemesis(run);
  const std::string leader = run.fleet.leader()->name;
  const bool is_mute = run.random.percent(50), is_deaf = run.random.percent(50);
  for (const Machine& other : run.fleet.machines()) {
    if (is_mute && other.name != leader) nemesis.cut(leader, other.name, kForGood);
    if (is_deaf && other.name != leader) nemesis.cut(other.name, leader, kForGood);
  }
  if (!is_mute && !is_deaf)
    run.world.fabric.slow_down(leader, {run.random.between(150ms, 1s), 0ns});
  run.pass(run.random.between(0ns, 1s));
  run.fleet.kill(*seats_of(run, guest).front());
  run.pass(10ms);
  expect_replies(run, "a reply under another leader", 2s);
  run.world.fabric.slow_down(leader, {0ns, 0ns});
  return conclude(run, nemesis);
}

uint64_t seat_lies_about_the_module(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  const GuestId guest = run.census.guests().begin()->first;
  run.pass(4s);
  warm_up(run);

  const std::vector<Machine*> seats = seats_of(run, guest);
  const size_t liar = run.random.below(kSeats);
  seats[liar]->host()->lie_about_modules(run.random.spread(10ms, 6s));
  run.fleet.kill(*seats[(liar + run.random.between(1, 2)) % kSeats]);
  run.pass(10ms);
  expect_replies(run, "a reply from a new seat", 2s);
  Nemesis nemesis(run);
  return conclude(run, nemesis);
}

uint64_t zones_cut_apart(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_zoned_setup(seed, 24, 3, 6));
  run.pass(4s);
  warm_up(run);

  Nemesis nemesis(run);
  for (const Machine& one : run.fleet.machines()) {
    for (const Machine& other : run.fleet.machines()) {
      const bool are_apart = one.zone != other.zone && one.zone != "z3" && other.zone != "z3";
      if (are_apart && one.role != Role::kController && other.role != Role::kController) {
        nemesis.cut(one.name, other.name, kForGood);
      }
    }
  }
  for (int round = 0; round < 25; ++round) {
    expect_replies(run, "a reply while two zones are apart", 2s);
    run.pass(200ms);
  }
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
