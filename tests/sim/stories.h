// What happens in a run. Chaos demands only right answers, and progress once it is over. The other
// stories have few faults, and so can hold the cluster to its promises about time.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tercet::sim {

struct Story {
  std::string_view name;
  uint64_t share;  // Of the seeds, by weight. With none, it is told only when asked for by name.
  // Returns the run's fingerprint. A violation ends the process.
  uint64_t (*tell)(uint64_t seed, bool tracing);
};

std::span<const Story> stories();
const Story& story_of(uint64_t seed);

}  // namespace tercet::sim
