#include <algorithm>

#include "node/core/credentials.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/rotation/revocation.h"

namespace tercet::cli {
namespace {

struct RevokeArguments {
  std::string node;
  bool force = false;
};

Result<std::string> revoke(const client::Cluster& cluster, const RevokeArguments& options) {
  const std::string& id = options.node;
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  const auto is_among = [&](const auto& nodes) {
    return std::ranges::count(nodes, id, &api::NodeView::id) > 0;
  };
  const bool is_host = is_among(status->hosts);
  if (!is_host && !is_among(status->gateways) && !is_among(status->controllers) &&
      !is_among(status->archivers) && !options.force) {
    return fail(
        "the cluster knows no node {}. If it has not joined yet, or was forgotten, give --force",
        id);
  }
  const Result<std::vector<std::string>> earlier = cluster.call(api::verbs::kRevokedNodes);
  TERCET_TRY(earlier);
  // A leader that revokes itself may stop before it has answered.
  Result<> revoked = cluster.call(api::verbs::kRevokeNode, id);
  if (!revoked && options.force) revoked = cluster.call(api::verbs::kRevokeNeeded, id);
  if (!revoked) {
    if (std::ranges::count(
            cluster.call(api::verbs::kRevokedNodes).value_or(std::vector<std::string>()), id) == 0)
      return tl::unexpected(revoked.error());
  }
  const std::string& folder = cluster.file().credentials_dir;
  const node::Credentials files = node::ClusterCredentials{folder}.of(id);
  if (!folder.empty() && std::filesystem::exists(files.folder)) TERCET_TRY(files.mark_revoked());
  const Result<> in_force =
      rotation::await_revocation(cluster, *status, {earlier->begin(), earlier->end()}, id);
  if (!in_force) return fail("{}", harmless(in_force.error().message));
  return fmt::format(
      is_host ? fmt::runtime("Revoked {0}. Its replicas are being replaced. Then run `tercet "
                             "forget {0}`, and change the secrets of the guests that it ran.")
              : fmt::runtime("Revoked {0}. But etcd takes the key of a gateway or controller until "
                             "`tercet rotate authority`."),
      id);
}

}  // namespace

void add_revoke(Command root) {
  Command command =
      root.subcommand("revoke", "Shut a node out of the cluster, at once and for good");
  auto& options = command.keep<RevokeArguments>();
  command.option("NODE", &options.node, "Its id can never be used again").required();
  command.flag("--force", options.force, "Even if it is unknown, or may have a guest's last copy");
  cluster_order(command, [&](const client::Cluster& cluster) { return revoke(cluster, options); });
}

}  // namespace tercet::cli
