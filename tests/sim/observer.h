// Writes down all that can be seen of a run from outside, to the nanosecond, and apart from that
// the slips that the gateway says it has charged.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/simulation.h"

namespace tercet::sim {

struct Sighting {
  Instant when;
  std::string what;

  bool operator==(const Sighting&) const = default;
};
using Sightings = std::vector<Sighting>;

struct Observation {
  Sightings
      outside;  // Every answer to a client with the usage then, every call and every log line.
  Sightings slips;
  std::vector<trace::Slipped> charges;
  std::vector<TallyEntry> history;  // By the guest itself.
  std::optional<Instant> gateway_changed;
  // From the start of a step to the release of an output that was made in it.
  Duration shortest_wait = Duration::max();
  Duration longest_wait{};
};

// The earliest that is in one list and not at the same place in the other.
std::optional<Sighting> first_difference(const Sightings& one, const Sightings& other);

class Observer {
 public:
  // Of a run with one guest. Make any Nemesis first.
  explicit Observer(Simulation& run);

  // A client that sends its next request the moment that it has an answer.
  void start_closed_loop(int requests);
  // Asks the guest for its history.
  Observation conclude(Duration patience);

  const Observation& so_far() const { return seen_; }

 private:
  void note(const trace::Event& event);
  void hear(const Errand& errand, const gateway::Answer& answer);

  Simulation& run_;
  const GuestId guest_;
  const Epoch epoch_;
  Observation seen_;
  std::optional<Instant> virtual_zero_;
  const Errand* in_loop_ = nullptr;
  int left_in_loop_ = 0;
};

}  // namespace tercet::sim
