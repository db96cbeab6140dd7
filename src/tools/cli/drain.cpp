#include <algorithm>
#include <thread>
#include <utility>

#include "tools/cli/commands.h"
#include "tools/command/common.h"

#include "common/base/clock.h"

namespace tercet::cli {
namespace {

struct DrainArguments {
  std::string host;
  bool undo = false;
  Duration wait = 60s;
};

Result<std::string> drain(const client::Cluster& cluster, const DrainArguments& options) {
  TERCET_TRY(cluster.call(options.undo ? api::verbs::kUndrain : api::verbs::kDrain, options.host));
  if (options.undo) return fmt::format("{} takes replicas again.", options.host);
  if (options.wait == 0s) return fmt::format("{} is draining.", options.host);

  const RealTime deadline = real_now() + options.wait;
  for (bool is_committed = false;; std::this_thread::sleep_for(100ms)) {
    const Result<api::ClusterView> status = cluster.status();
    TERCET_TRY(status);
    const auto host = std::ranges::find(status->hosts, options.host, &api::HostView::id);
    if (host == status->hosts.end() || host->replicas == 0) {
      // The status is ahead of etcd, and so of the gateways. An order is answered only when all
      // that was decided before it is committed. After that the status must still say the same.
      if (host != status->hosts.end() && host->state == "drained" &&
          !std::exchange(is_committed, true)) {
        TERCET_TRY(cluster.call(api::verbs::kDrain, options.host));
        continue;
      }
      return fmt::format("{} has no replicas, and can be stopped.", options.host);
    }
    is_committed = false;
    if (real_now() >= deadline) {
      return fail(
          "{} still has {} replicas, and goes on draining. If no other host can take "
          "them, add hosts, or give up with --undo",
          options.host, host->replicas);
    }
  }
}

}  // namespace

void add_drain(Command root) {
  Command command = root.subcommand("drain", "Move every replica off a host, with no pause");
  auto& options = command.keep<DrainArguments>();
  command.option("HOST", &options.host, "It takes no replicas until --undo").required();
  command.flag("--undo", options.undo, "Let it take replicas again");
  command.option("--wait", &options.wait, "How long to wait for it to be empty; 0 for not at all");
  cluster_order(command, [&](const client::Cluster& cluster) { return drain(cluster, options); });
}

}  // namespace tercet::cli
