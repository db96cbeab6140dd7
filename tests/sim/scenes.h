// The parts that most stories have in common.
#pragma once

#include <optional>
#include <vector>

#include "sim/nemesis.h"

namespace tercet::sim {

constexpr Duration kForGood = 1h;

// A healthy cluster, with room to replace any one host.
Simulation::Setup draw_setup(uint64_t seed);
Simulation::Setup draw_setup_of_one_guest(uint64_t seed);

// To each guest.
void send_burst(Simulation& run, int count, Duration span);
// What its tenant would be told now, by whichever gateways have it.
std::string usage_of(Simulation& run, GuestId guest);

// In a random order.
std::vector<Machine*> seats_of(Simulation& run, GuestId guest);
Machine& await_fourth_seat(Simulation& run, GuestId guest);
// Leaves requests at every stage of their way.
void warm_up(Simulation& run);
// A request to each guest, sent now and only once, must be answered within `patience`.
void expect_replies(Simulation& run, const char* what, Duration patience);
void take_away(Simulation& run, Nemesis& nemesis, Machine& machine);
// Heals, demands progress and audits. Returns the run's fingerprint.
uint64_t conclude(Simulation& run, Nemesis& nemesis, std::optional<Duration> max_pause = {});

}  // namespace tercet::sim
