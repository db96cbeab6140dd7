#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_move(Command root) {
  Command command = root.subcommand("move", "Give a guest to another gateway");
  auto& name = command.keep<std::string>();
  auto& gateway = command.keep<std::string>();
  command.option("NAME", &name, "The guest").required();
  command.option("GATEWAY", &gateway, "Its gateway from now on, whenever that one is up")
      .required();

  cluster_order(command, [&](const client::Cluster& cluster) {
    return cluster.call(api::verbs::kMove, name, {gateway}).map([](const api::GuestView& guest) {
      return fmt::format("{} is serving at {}", guest.name, guest.url);
    });
  });
}

}  // namespace tercet::cli
