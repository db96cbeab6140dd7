#include "tools/cli/commands.h"
#include "tools/cli/common.h"

namespace tercet::cli {

void add_forget(Command root) {
  Command command = root.subcommand("forget", "Remove a node that is gone for good");
  auto& node = command.keep<std::string>();
  command.option("NODE", &node, "It must be down. A host loses its replicas").required();

  cluster_order(command, [&](const client::Cluster& cluster) {
    return cluster.call(api::verbs::kForget, node).map([&] {
      return fmt::format("Forgot {}.", node);
    });
  });
}

}  // namespace tercet::cli
