#include "cli/commands.h"
#include "cli/common.h"

namespace tercet::cli {

void add_stop(Command root) {
  Command command = root.subcommand("stop", "Stop a guest, and delete its state");
  auto& name = command.keep<std::string>();
  auto& json = command.keep<bool>();
  command.option("NAME", &name, "The guest").required();
  add_json_flag(command, json);

  cluster_action(command, [&](const client::Cluster& cluster) -> Result<> {
    TERCET_TRY(cluster.stop(name));
    fmt::print(fmt::runtime(json ? "{{\"stopped\": \"{}\"}}\n" : "Stopped {}.\n"), name);
    return {};
  });
}

}  // namespace tercet::cli
