#include <algorithm>

#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/fleet/archiver_advice.h"
#include "tools/fleet/draining.h"
#include "tools/fleet/selection.h"

namespace tercet::cli {
namespace {

struct DrainArguments {
  std::vector<std::string> hosts;
  fleet::MachineSelection selection;
  bool undo = false;
  Duration wait = 60s;
};

Result<std::vector<std::string>> hosts_to_drain(const client::Cluster& cluster,
                                                const DrainArguments& options) {
  std::vector<std::string> hosts = options.hosts;
  if (!options.selection.is_empty()) {
    const Result<api::ClusterView> status = cluster.status();
    TERCET_TRY(status);
    TERCET_TRY(options.selection.check(*status));
    if (!options.undo) TERCET_TRY(fleet::check_archivers_may_restart(*status, options.selection));
    for (const api::HostView& host : status->hosts) {
      const bool is_named = std::ranges::count(options.hosts, host.id) > 0;
      if (options.selection.has(host) && !is_named) hosts.push_back(host.id);
    }
  }
  if (hosts.empty()) return fail("give a HOST, or a --machine or --zone that has hosts");
  return hosts;
}

Result<std::string> drain(const client::Cluster& cluster, const DrainArguments& options) {
  const Result<std::vector<std::string>> hosts = hosts_to_drain(cluster, options);
  TERCET_TRY(hosts);
  const std::string which =
      hosts->size() == 1 ? hosts->front() : fmt::format("Each of {} hosts", hosts->size());
  TERCET_TRY(fleet::set_draining(cluster, *hosts, !options.undo));
  if (options.undo) return which + " takes replicas again.";
  if (options.wait == 0s) return which + " is draining.";
  TERCET_TRY(fleet::await_drained(cluster, *hosts, options.wait));
  return which + " has no replicas, and can be stopped.";
}

}  // namespace

void add_drain(Command root) {
  Command command =
      root.subcommand("drain", "Move every replica off a host, machine or zone, with no pause");
  auto& options = command.keep<DrainArguments>();
  command.option("HOST", &options.hosts, "It takes no replicas until --undo");
  command.option("--machine", &options.selection.machines, "Every host of these machines")
      .comma_separated()
      .value_name("NAME,...");
  command.option("--zone", &options.selection.zones, "Every host of these zones")
      .comma_separated()
      .value_name("NAME,...");
  command.flag("--undo", options.undo, "Let them take replicas again");
  command.option("--wait", &options.wait,
                 "How long to wait until they are empty; 0 for not at all");
  cluster_order(command, [&](const client::Cluster& cluster) { return drain(cluster, options); });
}

}  // namespace tercet::cli
