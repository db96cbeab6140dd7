// Checks that a replica has caught up before it votes: it must have been given every batch that its
// gateway had answered while it was away.
#pragma once

#include <map>

#include "sim/fleet.h"

namespace tercet::sim {

class Admissions {
 public:
  Admissions(const Scheduler& scheduler, const Narration& narration)
      : scheduler_(scheduler), narration_(narration) {}

  void observe(const Machine& machine, GuestId guest, const trace::Event& event);

  HostId liar;  // Its word is not checked, and counts as it does for the gateway.

 private:
  // One gateway's epoch.
  struct EpochState {
    Epoch epoch;
    std::map<Instant, Index> answered;  // The furthest batch, as of each release.
    std::map<HostId, Instant> away_since;
  };
  // One process of a host.
  struct Life {
    Instant started;
    Index reached = 0;
  };
  using Key = std::pair<GuestId, std::string>;

  void note_progress(const Machine& host, GuestId guest, Index reached);
  void check_admission(GuestId guest, const HostId& host, const EpochState& state,
                       Instant away_since);

  const Scheduler& scheduler_;
  const Narration& narration_;
  std::map<Key, EpochState> epochs_;
  std::map<Key, std::map<uint64_t, Life>> lives_;
};

}  // namespace tercet::sim
