#include "tools/cli/commands.h"
#include "tools/cli/common.h"

namespace tercet::cli {

void add_stop(Command root) {
  Command command = root.subcommand("stop", "Stop a guest, and delete its state");
  auto& name = command.keep<std::string>();
  command.option("NAME", &name, "The guest").required();

  cluster_order(command, [&](const client::Cluster& cluster) {
    return cluster.stop(name).map([&] { return fmt::format("Stopped {}.", name); });
  });
}

}  // namespace tercet::cli
