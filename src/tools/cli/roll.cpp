#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/fleet/rolling_restart.h"

namespace tercet::cli {

void add_roll(Command root) {
  Command command = root.subcommand(
      "roll", "Drain and restart one machine after another, zone by zone, as for a new release");
  auto& plan = command.keep<fleet::RollPlan>();
  plan.on_progress = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  command.option("--run", &plan.command, "A shell command that restarts all nodes of {machine}")
      .value_name("COMMAND")
      .not_empty()
      .required();
  command.option("--machine", &plan.selection.machines, "Only these machines")
      .comma_separated()
      .value_name("NAME,...");
  command.option("--zone", &plan.selection.zones, "Only the machines of these zones")
      .comma_separated()
      .value_name("NAME,...");
  command.flag("--no-drain", plan.skip_drain, "Leave replicas in place, which pauses their guests");
  command.option("--patience", &plan.patience, "How long each step may take");
  cluster_order(command, [&](const client::Cluster& cluster) {
    return fleet::roll(cluster, plan).map([](size_t machines) {
      return fmt::format("Restarted {}.", counted(machines, "machine", "machines"));
    });
  });
}

}  // namespace tercet::cli
