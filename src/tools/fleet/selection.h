// The nodes that --machine and --zone stand for.
#pragma once

#include "cluster/api/status.h"
#include "common/base/result.h"

namespace tercet::fleet {

// Of every role.
std::vector<api::NodeView> all_nodes(const api::ClusterView& status);

struct MachineSelection {
  std::vector<std::string> machines;
  std::vector<std::string> zones;

  bool is_empty() const { return machines.empty() && zones.empty(); }
  bool has(const api::NodeView& node) const;
  // Fails for a name that no node has.
  Result<> check(const api::ClusterView& status) const;
};

}  // namespace tercet::fleet
