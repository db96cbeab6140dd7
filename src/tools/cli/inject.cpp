#include <algorithm>

#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

struct InjectArguments {
  std::string node;
  uint32_t cpu = 0;
  Duration pause{};
  Duration delay{};
  Duration jitter{};
  std::string cut;
  bool cut_etcd = false;
  std::vector<std::string> peers;
  Duration disk_delay{};
  bool disk_full = false;
  bool disk_fail = false;
  std::string corrupt;
  Duration duration{};
  bool clear = false;
};

Result<api::NodeView> find_node(const api::ClusterView& status, const std::string& id) {
  std::vector<api::NodeView> nodes(status.hosts.begin(), status.hosts.end());
  nodes.insert(nodes.end(), status.gateways.begin(), status.gateways.end());
  nodes.insert(nodes.end(), status.archivers.begin(), status.archivers.end());
  nodes.insert(nodes.end(), status.controllers.begin(), status.controllers.end());
  if (nodes.empty()) return fail("only the cluster's operator may do that");
  const auto found = std::ranges::find(nodes, id, &api::NodeView::id);
  if (found == nodes.end()) return fail("there is no node {}: see `tercet status`", id);
  return *found;
}

Result<api::FaultRequest> make_fault(const api::ClusterView& status,
                                     const InjectArguments& options) {
  api::FaultRequest fault{.cpu = options.cpu / 100.0,
                          .pause_ms = to_milliseconds(options.pause),
                          .delay_ms = to_milliseconds(options.delay),
                          .jitter_ms = to_milliseconds(options.jitter),
                          .cut_in = options.cut == "in" || options.cut == "both",
                          .cut_out = options.cut == "out" || options.cut == "both",
                          .cut_etcd = options.cut_etcd,
                          .disk_delay_ms = to_milliseconds(options.disk_delay),
                          .disk_fail = options.disk_fail,
                          .disk_full = options.disk_full};
  if (!options.corrupt.empty()) {
    const auto guest = std::ranges::find(status.guests, options.corrupt, &api::GuestView::name);
    if (guest == status.guests.end()) {
      return fail("there is no guest named {}: see `tercet status`", options.corrupt);
    }
    fault.corrupt = guest->id;
  }
  if (options.clear != (fault == api::FaultRequest{})) {
    return fail("give either a fault, such as --cpu 95, or --clear. See --help");
  }

  fault.for_ms = to_milliseconds(options.duration);
  for (const std::string& peer : options.peers) {
    TERCET_TRY(find_node(status, peer));
    // A node knows a link that it opened only by its address, and the status has no archiver's.
    if (std::ranges::count(status.archivers, peer, &api::ArchiverView::id) > 0 &&
        std::ranges::count(status.gateways, options.node, &api::GatewayView::id) > 0) {
      return fail(
          "a gateway cannot single out an archiver: inject the fault into {} with --peer {}", peer,
          options.node);
    }
    fault.peers.push_back(peer);
    const auto host = std::ranges::find(status.hosts, peer, &api::HostView::id);
    if (host != status.hosts.end()) fault.peers.push_back(host->address);
  }
  return fault;
}

Result<std::string> inject(const client::Cluster& cluster, const InjectArguments& options) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  const Result<api::NodeView> node = find_node(*status, options.node);
  TERCET_TRY(node);
  const Result<api::FaultRequest> fault = make_fault(*status, options);
  TERCET_TRY(fault);
  TERCET_TRY(cluster.inject(*node, *fault));
  return fmt::format("{} {}.", options.clear ? "Healed" : "Injected the fault into", node->id);
}

}  // namespace

void add_inject(Command root) {
  Command command = root.subcommand(
      "inject", "Slow down, pause, cut off or corrupt a node, in place of any earlier fault");
  auto& options = command.keep<InjectArguments>();
  const auto duration = [&](const char* name, Duration& target, const char* help) {
    command.option(name, &target, help).hide_default();
  };
  command.option("NODE", &options.node, "A host, gateway or controller with --allow-inject")
      .required();
  command.option("--cpu", &options.cpu, "Deny it the CPU for this share of the time")
      .between(1, 99)
      .value_name("PERCENT")
      .hide_default();
  duration("--pause", options.pause, "Stop the whole process for this long");
  duration("--delay", options.delay, "Delay what it sends and receives");
  duration("--jitter", options.jitter, "And by up to this much more");
  command.option("--cut", &options.cut, "Silence its links").one_of({"in", "out", "both"});
  command.option("--peer", &options.peers, "Delay or cut only its links with these nodes")
      .comma_separated()
      .value_name("NODE,...");
  command.flag("--cut-etcd", options.cut_etcd, "Silence its traffic with etcd");
  duration("--disk-delay", options.disk_delay, "Make each sync take this much longer");
  command.flag("--disk-full", options.disk_full, "Make writes fail");
  command.flag("--disk-fail", options.disk_fail, "Make syncs fail");
  command
      .option("--corrupt", &options.corrupt,
              "Flip a bit in its replica of this guest, and a second if the guest writes that page")
      .value_name("GUEST");
  duration("--for", options.duration, "Heal after this long; otherwise use --clear");
  command.flag("--clear", options.clear, "Heal it");
  cluster_order(command, [&](const client::Cluster& cluster) { return inject(cluster, options); });
}

}  // namespace tercet::cli
