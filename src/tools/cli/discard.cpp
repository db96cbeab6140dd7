#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_discard(Command root) {
  Command command = root.subcommand(
      "discard", "Delete replicas that hosts keep although etcd does not list them");
  auto& id = command.keep<std::string>();
  auto& force = command.keep<bool>();
  command.option("ID", &id, "The guest's id, as `tercet status` gives it").required();
  command.flag("--force", force, "Accept that these may be the guest's only copies");

  cluster_order(command, [&](const client::Cluster& cluster) -> Result<std::string> {
    if (!force) {
      return fail(
          "these may be the only copies of a guest that is newer than etcd. Put back the newest "
          "copy of etcd if you can; to give them up, add --force");
    }
    TERCET_TRY(cluster.call(api::verbs::kDiscardKept, id));
    return fmt::format("The hosts will delete what they keep of guest {}.", id);
  });
}

}  // namespace tercet::cli
