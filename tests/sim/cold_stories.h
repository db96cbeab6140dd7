// Guests whose files are cold pages. With --cold, every other story has such guests too.
#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace tercet::sim {

// Deletes the host's file of them, cuts it short, or rots a share of its pages.
void spoil_cold_pages(Simulation& run, Machine& host, GuestId guest);
// All that its stored snapshot names must be sound.
void check_cold_pages(Simulation& run, const Machine& host, GuestId guest);

// Each seat's file rots, is cut short or vanishes in turn, while its host runs or is down.
uint64_t cold_pages_rot_in_turn(uint64_t seed, bool tracing);
// All seats' files rot at once, each in other pages, perhaps while the power is off.
uint64_t cold_pages_rot_everywhere(uint64_t seed, bool tracing);
// The archiver's pages rot while the guest is idle, and are mended all the same.
uint64_t idle_archive_rots(uint64_t seed, bool tracing);

}  // namespace tercet::sim
