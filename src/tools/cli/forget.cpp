#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_forget(Command root) {
  Command command = root.subcommand("forget", "Remove a node that is gone for good");
  auto& node = command.keep<std::string>();
  command.option("NODE", &node, "It must be down. A host's replicas are replaced").required();
  auto& force = command.keep<bool>();
  command.flag("--force", force, "Even if it may have a guest's last copy");

  cluster_order(command, [&](const client::Cluster& cluster) {
    return cluster.call(force ? api::verbs::kForgetNeeded : api::verbs::kForget, node).map([&] {
      return fmt::format("Forgot {}.", node);
    });
  });
}

}  // namespace tercet::cli
