#include "tools/fleet/selection.h"

#include <algorithm>

namespace tercet::fleet {
namespace {

// `tercet status` prints a machine as ZONE/MACHINE.
bool is_on_machine(const api::NodeView& node, const std::string& name) {
  return name == node.machine || name == node.zone + "/" + node.machine;
}

}  // namespace

std::vector<api::NodeView> all_nodes(const api::ClusterView& status) {
  std::vector<api::NodeView> nodes(status.controllers.begin(), status.controllers.end());
  nodes.insert(nodes.end(), status.gateways.begin(), status.gateways.end());
  nodes.insert(nodes.end(), status.archivers.begin(), status.archivers.end());
  nodes.insert(nodes.end(), status.hosts.begin(), status.hosts.end());
  return nodes;
}

bool MachineSelection::has(const api::NodeView& node) const {
  return std::ranges::count(zones, node.zone) > 0 ||
         std::ranges::any_of(machines, [&](const auto& name) { return is_on_machine(node, name); });
}

Result<> MachineSelection::check(const api::ClusterView& status) const {
  if (status.is_for_tenant()) return fail("this needs the operator's token");
  const std::vector<api::NodeView> nodes = all_nodes(status);
  for (const std::string& machine : machines) {
    if (std::ranges::any_of(nodes, [&](const auto& node) { return is_on_machine(node, machine); }))
      continue;
    return fail("there is no machine '{}': see `tercet status`", machine);
  }
  for (const std::string& zone : zones) {
    if (!zone.empty() && std::ranges::count(nodes, zone, &api::NodeView::zone) > 0) continue;
    return fail("there is no zone '{}': see `tercet status`", zone);
  }
  return {};
}

}  // namespace tercet::fleet
