#include "tools/fleet/inventory_checks.h"

#include <absl/strings/ascii.h>

#include <set>

#include "common/base/replication.h"

namespace tercet::fleet {
namespace {

using NodeGroups = std::map<std::string, std::vector<InventoryNode>>;

NodeGroups archiver_sets(const FleetInventory& inventory) {
  NodeGroups sets;
  for (const InventoryNode& node : inventory.with_role(Role::kArchiver)) {
    sets[node.option_or("set", "main")].push_back(node);
  }
  return sets;
}

Result<> check_machines_differ(const FleetInventory& inventory, const std::string& file) {
  std::map<std::string, const InventoryNode*> by_address;
  std::map<std::string, const InventoryNode*> by_zone;
  for (const InventoryNode& node : inventory.nodes) {
    const InventoryNode* other =
        by_address.emplace(absl::AsciiStrToLower(node.address), &node).first->second;
    if (other->identity.machine != node.identity.machine) {
      return fail("{}:{}: {} has the address of {}, on line {}", file, node.line,
                  node.identity.machine, other->identity.machine, other->line);
    }
    // Taken for two zones, they could be given two seats of one guest.
    other = by_zone.emplace(absl::AsciiStrToLower(node.identity.zone), &node).first->second;
    if (other->identity.zone != node.identity.zone) {
      return fail("{}:{}: the zone '{}' is spelt '{}' for the machine on line {}", file, node.line,
                  node.identity.zone, other->identity.zone, other->line);
    }
  }
  if (by_zone.size() > 1 && by_zone.contains("")) {
    return fail("{}:{}: {} needs a zone, since other machines have one", file, by_zone[""]->line,
                by_zone[""]->identity.machine);
  }
  return {};
}

// Names a machine or zone whose loss would leave fewer than `needed` of these nodes.
std::optional<std::string> fatal_loss(const std::vector<InventoryNode>& nodes, size_t needed,
                                      bool has_zones) {
  std::map<std::string, size_t> counts;
  for (const InventoryNode& node : nodes) {
    ++counts["machine " + node.identity.machine];
    if (has_zones) ++counts["zone " + node.identity.zone];
  }
  for (const auto& [place, count] : counts) {
    if (nodes.size() - count < needed) return place;
  }
  return std::nullopt;
}

}  // namespace

Result<> check_inventory(const FleetInventory& inventory, const std::string& file) {
  TERCET_TRY(check_machines_differ(inventory, file));
  for (const auto& [set, members] : archiver_sets(inventory)) {
    for (const InventoryNode& node : members) {
      const std::string size = node.option_or("set-size", "3");
      if (size == std::to_string(members.size())) continue;
      return fail("{}:{}: the set '{}' needs {} archivers, and has {}. See options.archiver.set",
                  file, node.line, set, size, members.size());
    }
  }
  for (const InventoryNode& node : inventory.with_role(Role::kGateway)) {
    const bool has_key = node.options.contains("tls-key");
    if (node.options.contains("tls-cert") == has_key) continue;
    return fail("{}:{}: give both tls-cert and tls-key", file,
                node.options.at(has_key ? "tls-key" : "tls-cert").line);
  }
  for (const auto& [role, key] : {std::pair(Role::kEtcd, "etcd = true"),
                                  {Role::kController, "controllers = 1"},
                                  {Role::kGateway, "gateways = 1"}}) {
    if (inventory.with_role(role).empty()) return fail("{}: some machine needs {}", file, key);
  }
  if (inventory.with_role(Role::kHost).size() < kSeats) {
    return fail("{}: a guest needs {} hosts, and there are fewer", file, kSeats);
  }
  return {};
}

std::vector<std::string> find_weaknesses(const FleetInventory& inventory) {
  std::set<std::string> zones;
  std::set<std::string> host_machines;
  for (const InventoryNode& node : inventory.with_role(Role::kHost)) {
    zones.insert(node.identity.zone);
    host_machines.insert(node.identity.machine);
  }
  std::vector<std::string> found;
  const auto consider = [&](const std::vector<InventoryNode>& nodes, bool needs_most,
                            const std::string& harm) {
    const auto place = fatal_loss(nodes, needs_most ? nodes.size() / 2 + 1 : 1, zones.size() > 1);
    if (place) found.push_back(fmt::format("The loss of {} would leave {}.", *place, harm));
  };
  consider(inventory.with_role(Role::kEtcd), true, "etcd without a majority");
  consider(inventory.with_role(Role::kController), false, "no controller");
  consider(inventory.with_role(Role::kGateway), false, "no gateway");
  for (const auto& [set, members] : archiver_sets(inventory)) {
    consider(members, true, fmt::format("the archivers' set '{}' without a majority", set));
  }
  if (host_machines.size() <= kSeats) {
    found.push_back(fmt::format(
        "With hosts on fewer than {} machines, the loss of one pauses guests.", kSeats + 1));
  }
  return found;
}

}  // namespace tercet::fleet
