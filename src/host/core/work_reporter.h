// Tells a gateway what this host does for a replica that has not caught up yet. Fetching a module,
// loading it and running one long entry would otherwise all look like doing nothing.
#pragma once

#include <functional>
#include <optional>

#include "protocol/follower/follower.h"

namespace tercet::host {

class WorkReporter {
 public:
  // `measure` gives all the work that was ever done for the replica here. It never falls.
  explicit WorkReporter(std::function<protocol::Work()> measure) : measure_(std::move(measure)) {}

  // Reports through `follower` if that is due. Returns when it is next to be called, at the latest.
  std::optional<RealTime> poll(protocol::Follower& follower, RealTime now);

 private:
  const std::function<protocol::Work()> measure_;
  std::optional<protocol::Work> at_start_;  // Empty once it has caught up.
  RealTime due_;
};

}  // namespace tercet::host
