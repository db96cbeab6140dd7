#include "lab/bench/figures.h"

#include <algorithm>

namespace tercet::bench {
namespace {

constexpr size_t kFailuresKept = 10;

}  // namespace

void Figures::note_failure(uint64_t Counts::*kind, std::string what) {
  ++(counts.*kind);
  if (failures.size() < kFailuresKept) failures.push_back(std::move(what));
}

void Figures::add(const Figures& other) {
  add_fields(counts, other.counts);
  latency.add(other.latency);
  acknowledgement.add(other.acknowledgement);
  lateness.add(other.lateness);
  longest_stall = std::max(longest_stall, other.longest_stall);
  for (const std::string& failure : other.failures) {
    if (failures.size() < kFailuresKept) failures.push_back(failure);
  }
}

}  // namespace tercet::bench
