#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_recover(Command root) {
  Command command = root.subcommand(
      "recover", "Let a guest that has lost too many seats go on from those that are left");
  auto& name = command.keep<std::string>();
  auto& force = command.keep<bool>();
  command.option("NAME", &name, "The guest").required();
  command.flag("--force", force, "Accept that acknowledged inputs may be lost");

  cluster_order(command, [&](const client::Cluster& cluster) -> Result<std::string> {
    if (!force) {
      return fail(
          "this can lose payments that were acknowledged. Bring the guest's hosts back if "
          "you can; if you cannot, add --force");
    }
    TERCET_TRY(cluster.call(api::verbs::kForceRecovery, name));
    return fmt::format("{} will go on from whichever seats answer. See `tercet status`.", name);
  });
}

}  // namespace tercet::cli
