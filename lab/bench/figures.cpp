#include "lab/bench/figures.h"

#include <algorithm>

namespace tercet::bench {
namespace {

constexpr size_t kFailuresKept = 10;

// Thousands of requests may go unanswered, and must not crowd out the one reply that was wrong.
void keep_the_gravest(std::vector<std::string>& failures, std::string what) {
  const auto is_grave = [](const std::string& failure) {
    return !failure.ends_with("never answered") && !failure.ends_with("gave up");
  };
  const auto place = is_grave(what) ? std::ranges::find_if_not(failures, is_grave) : failures.end();
  failures.insert(place, std::move(what));
  if (failures.size() > kFailuresKept) failures.pop_back();
}

}  // namespace

void Figures::note_failure(uint64_t Counts::*kind, std::string what) {
  ++(counts.*kind);
  keep_the_gravest(failures, std::move(what));
}

void Figures::note_timeout(std::string what) {
  ++counts.timed_out;
  note_failure(&Counts::lost, std::move(what));
}

void Figures::add(const Figures& other) {
  add_fields(counts, other.counts);
  latency.add(other.latency);
  acknowledgement.add(other.acknowledgement);
  lateness.add(other.lateness);
  longest_stall = std::max(longest_stall, other.longest_stall);
  for (const std::string& failure : other.failures) {
    keep_the_gravest(failures, failure);
  }
}

}  // namespace tercet::bench
