// `tercet roll`: takes machines through a restart, one after another, while the cluster serves.
#pragma once

#include <functional>

#include "tools/client/cluster.h"
#include "tools/fleet/selection.h"

namespace tercet::fleet {

struct RollPlan {
  MachineSelection selection;  // Empty for all machines.
  // For a shell. It must restart all the nodes of the machine that is put in place of {machine}.
  std::string command;
  bool skip_drain = false;
  Duration patience = 10min;  // For each step.
  std::function<void(const std::string&)> on_progress;
};

// Returns how many machines it restarted. It stops at the first step that fails.
Result<size_t> roll(const client::Cluster& cluster, const RollPlan& plan);

}  // namespace tercet::fleet
