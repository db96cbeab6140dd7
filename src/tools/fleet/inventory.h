// The operator's one file of zones, machines and roles. docs/cluster.md describes it.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/identity.h"
#include "common/base/result.h"

namespace tercet::fleet {

// A flag of a node's command. A switch has the one value "true" or "false".
struct InventoryOption {
  std::vector<std::string> values;
  uint32_t line = 0;
};

struct InventoryNode {
  NodeIdentity identity;
  uint32_t number = 0;  // Among the nodes of its role on its machine, from 1.
  std::string address;  // By which the others reach its machine.
  std::string listen;
  std::map<std::string, InventoryOption> options;  // By name, without the leading dashes.
  uint32_t line = 0;                               // Of its machine.

  std::string option_or(const std::string& name, const std::string& otherwise) const;
};

struct FleetInventory {
  // Sorted by machine, so that the order of the file's tables changes nothing.
  std::vector<InventoryNode> nodes;

  std::vector<InventoryNode> with_role(Role role) const;
};

// Says whether the command of a role takes these words, such as {"--slots=12"}.
using CheckFlags = std::function<Result<>(Role, const std::vector<std::string>&)>;

std::vector<std::string> flags_of(const std::string& name, const InventoryOption& option);

// An error begins with "FILE:LINE: ", unless it is about something that the whole file lacks.
Result<FleetInventory> parse_inventory(std::string_view text, const std::string& file,
                                       const CheckFlags& check_flags);

}  // namespace tercet::fleet
