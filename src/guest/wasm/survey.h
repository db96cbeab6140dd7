// Finds out which code and memory a guest uses just after it is woken, for its WorkingSet.
//
// While it watches, the machine is stopped at every safe point, and the cache model notes which of
// its lines are used. Neither leaves a trace in the guest's state, and neither costs the steps
// anything when nobody watches.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <utility>

#include "guest/memory/working_set.h"

namespace tercet::wasm {

struct Machine;

class Survey {
 public:
  // Watches the first stretches of code that the machine runs from now on.
  void watch(Machine& machine);
  bool is_watching() const { return stretches_left_ > 0; }
  // While watching: runs the machine to its next safe point.
  void step(Machine& machine);

  // Adds the code that was seen, and the memory that was seen in most of the watches.
  void conclude(Machine& machine, memory::GuestLines& lines);

 private:
  // Enough for a short request. What comes later finds most of its lines in the cache anyway.
  static constexpr int kStretchesPerWatch = 1024;

  void end_watch(Machine& machine);

  int stretches_left_ = 0;
  int watches_ = 0;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>>
      stretches_;                                 // A safe point, and the last cell.
  absl::flat_hash_map<uint32_t, int> sightings_;  // Of each line of memory.
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> host_calls_;  // Safe point and signature.
};

}  // namespace tercet::wasm
