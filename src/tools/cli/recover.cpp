#include "tools/cli/commands.h"
#include "tools/cli/forced_recovery.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_recover(Command root) {
  Command command = root.subcommand(
      "recover",
      "Let a guest that has lost too many seats go on from the others, or from its archive");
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
    const Result<api::GuestView> guest = cluster.guest(name);
    TERCET_TRY(guest);
    if (!is_amid_forced_recovery(*guest))
      TERCET_TRY(cluster.call(api::verbs::kForceRecovery, name));
    return finish_forced_recovery(cluster, name);
  });
}

}  // namespace tercet::cli
