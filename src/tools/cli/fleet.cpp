#include "common/base/files.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/fleet/fleet_folder.h"

namespace tercet::cli {
namespace {

struct FleetArguments {
  std::string inventory;
  std::string folder;
  bool json = false;
};

// By the node's own command line, so that the two cannot disagree.
Result<> check_node_flags(Role role, const std::vector<std::string>& flags) {
  switch (role) {
    case Role::kHost:
      return Command::check_flags(add_host, flags);
    case Role::kGateway:
      return Command::check_flags(add_gateway, flags);
    case Role::kController:
      return Command::check_flags(add_controller, flags);
    case Role::kArchiver:
      return Command::check_flags(add_archiver, flags);
    case Role::kEtcd:
      break;
  }
  return {};
}

void print_changes(const fleet::FleetChanges& changes, const std::string& folder) {
  Table table = {{"MACHINE", "NODES"}};
  bool removes = false;
  for (const fleet::MachineChange& change : changes.machines) {
    std::vector<std::string> parts;
    const auto add = [&](std::string_view what, const std::vector<std::string>& ids) {
      if (!ids.empty()) parts.push_back(fmt::format("{}: {}", what, fmt::join(ids, " ")));
    };
    add("new", change.added);
    add("to restart", change.changed);
    add("new files", change.renewed);
    add("removed", change.removed);
    removes |= !change.removed.empty();
    table.push_back({change.machine, fmt::to_string(fmt::join(parts, "; "))});
  }
  print_table(table);
  for (const std::string& warning : changes.warnings) fmt::print("{}\n", warning);
  if (changes.machines.empty()) return fmt::print("Nothing has changed.\n");
  if (removes) {
    fmt::print("`tercet drain` a removed host before it stops. `tercet forget` each node after.\n");
  }
  fmt::print(
      "{0} changed, and {1} did not. Copy each changed folder of {2}/machines to its machine "
      "alone.\nGive commands --cluster {2}/cluster.json.\n",
      counted(changes.machines.size(), "machine", "machines"), changes.unchanged_machines, folder);
}

Result<> make_fleet(const FleetArguments& options) {
  const Result<Bytes> text = read_file(options.inventory);
  TERCET_TRY(text);
  const auto inventory = fleet::parse_inventory(*text, options.inventory, check_node_flags);
  TERCET_TRY(inventory);
  const Result<fleet::FleetChanges> changes = fleet::write_fleet(*inventory, options.folder);
  TERCET_TRY(changes);
  options.json ? print_json(*changes) : print_changes(*changes, options.folder);
  return {};
}

}  // namespace

void add_fleet(Command root) {
  Command command = root.subcommand(
      "fleet", "Turn one file of zones, machines and roles into a folder for each machine");
  auto& options = command.keep<FleetArguments>();
  command.option("INVENTORY", &options.inventory, "A TOML file: see docs/cluster.md").required();
  command.option("--out", &options.folder, "For the folders and the keys. Use it again after edits")
      .value_name("DIR")
      .not_empty()
      .required();
  add_json_flag(command, options.json);
  command.action([&] { return make_fleet(options); });
}

}  // namespace tercet::cli
