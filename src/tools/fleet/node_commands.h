// The ports and the flags of each node of an inventory. They depend only on the node's own machine
// and on the FleetContacts, so an edit of one machine leaves the others as they are.
#pragma once

#include "tools/fleet/inventory.h"
#include "tools/fleet/node_folder.h"

namespace tercet::fleet {

// The addresses that nodes start from. They are kept in fleet.json, for the next edit.
struct FleetContacts {
  std::vector<std::string> etcd_clients;
  std::vector<std::string> etcd_peers;     // Each is ID=URL.
  std::vector<std::string> etcd_founders;  // The peers that began etcd. Any other must join it.
  std::vector<std::string> controllers;
  std::vector<std::string> proxies;  // Of a few gateways, for hosts that find no controller.
  bool has_archivers = true;
  // It spans machines, and has no bystanders to follow their round trips. Only a new fleet is
  // asked, so one of the last release keeps the deadline that it has measured.
  bool needs_longer_deadline = false;

  // Keeps what still holds of `former`, which is empty for a new fleet.
  static FleetContacts of(const FleetInventory& inventory, const FleetContacts& former);

  TERCET_FIELDS(etcd_clients, etcd_peers, etcd_founders, controllers, proxies, has_archivers,
                needs_longer_deadline)
};

NodeCommand command_of(const InventoryNode& node, const FleetContacts& contacts);
std::string admin_url_of(const InventoryNode& node);

}  // namespace tercet::fleet
