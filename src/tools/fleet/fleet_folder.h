// What `tercet fleet` writes. It is a folder of credentials (node/core/credentials.h), and also
// has:
//
//   cluster.json                 for commands
//   fleet.json                   see FleetContacts
//   machines/NAME/               goes to that machine, and to no other:
//     tercet.target              the systemd unit that starts all its nodes
//     ID/                        see node_folder.h
#pragma once

#include <filesystem>

#include "common/base/fields.h"
#include "tools/fleet/inventory.h"

namespace tercet::fleet {

// The lists are of nodes' ids.
struct MachineChange {
  std::string machine;
  std::vector<std::string> added;
  std::vector<std::string> changed;  // These must be restarted.
  std::vector<std::string> renewed;  // These have new files, but need no restart.
  std::vector<std::string> removed;

  TERCET_FIELDS(machine, added, changed, renewed, removed)
};

struct FleetChanges {
  std::vector<MachineChange> machines;  // Only those whose folders differ from before.
  uint64_t unchanged_machines = 0;
  std::vector<std::string> warnings;

  TERCET_FIELDS(machines, unchanged_machines, warnings)
};

// Makes the folder agree with the inventory, and writes no file that is right already. A run that
// was interrupted is completed by the next.
Result<FleetChanges> write_fleet(const FleetInventory& inventory,
                                 const std::filesystem::path& folder);

}  // namespace tercet::fleet
