// What must hold between an inventory's machines for them to make a cluster.
#pragma once

#include "tools/fleet/inventory.h"

namespace tercet::fleet {

Result<> check_inventory(const FleetInventory& inventory, const std::string& file);

// What would work, but not outlive the loss of one machine or zone. Each is a sentence.
std::vector<std::string> find_weaknesses(const FleetInventory& inventory);

}  // namespace tercet::fleet
