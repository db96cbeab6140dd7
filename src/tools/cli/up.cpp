#include <sys/wait.h>

#include <csignal>

#include "common/base/json.h"
#include "tools/cli/commands.h"
#include "tools/cli/node_options.h"
#include "tools/command/common.h"
#include "tools/launch/local_cluster.h"

namespace tercet::cli {
namespace {

struct UpArguments {
  std::string folder;
  launch::Size size;
  launch::ClusterSettings settings;
  bool detach = false;
  bool json = false;
};

void announce(const UpArguments& options, const launch::LocalCluster& cluster,
              const api::ClusterView& status) {
  if (options.json) return print_json(status);
  fmt::print("The cluster is up, with {}.\n", counted(status.hosts.size(), "host", "hosts"));
  for (const api::GatewayView& gateway : status.gateways) {
    fmt::print("Gateway {} is at {}{}\n", gateway.id, gateway.url,
               gateway.tenant.empty() ? "" : ", only for " + gateway.tenant);
  }
  fmt::print("\n  export TERCET_CLUSTER={}\n", cluster.cluster_file().string());
  if (const auto example = find_example_guest("payments.wasm"))
    fmt::print("  tercet deploy shop {}\n", example->string());
  fmt::print("  tercet page\n\n");
  fmt::print("Stop it with {}`tercet down --dir {}`.\n", options.detach ? "" : "Ctrl-C, or with ",
             options.folder);
}

// Until it is told to stop, or until something else has stopped the cluster.
Result<> attend(const launch::LocalCluster& cluster, const sigset_t& stop_signals) {
  const timespec period{.tv_nsec = 250'000'000};
  while (cluster.is_running()) {
    if (sigtimedwait(&stop_signals, nullptr, &period) > 0) TERCET_TRY(cluster.stop());
    while (waitpid(-1, nullptr, WNOHANG) > 0) {
    }
  }
  return {};
}

Result<> up(const UpArguments& options, const launch::WasGiven& was_given) {
  if (options.settings.machines > 1 && options.settings.machines < options.settings.zones) {
    return fail("each zone needs a machine: give at least as many --machines as --zones");
  }
  // Held back, so that an early Ctrl-C does not leave half a cluster behind.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  struct sigaction on_hangup {};
  sigaction(SIGHUP, nullptr, &on_hangup);
  if (on_hangup.sa_handler != SIG_IGN) sigaddset(&stop_signals, SIGHUP);  // Unless under nohup.
  if (!options.detach) sigprocmask(SIG_BLOCK, &stop_signals, nullptr);

  const auto cluster =
      launch::LocalCluster::prepare(options.folder, options.settings, was_given, options.size);
  TERCET_TRY(cluster);
  const Result<api::ClusterView> status = cluster->start();
  TERCET_TRY(status);
  announce(options, *cluster, *status);
  std::fflush(stdout);
  return options.detach ? Result<>() : attend(*cluster, stop_signals);
}

}  // namespace

void add_up(Command root) {
  Command command = root.subcommand(
      "up", "Start a cluster on this machine, or start again whatever of it is not running");
  auto& options = command.keep<UpArguments>();
  const auto count = [&](const std::string& what, uint32_t& target, uint32_t usual) {
    command
        .option("--" + what, &target,
                fmt::format("How many {}: {} if not given. Give more to add some", what, usual))
        .between(1, 5000)
        .hide_default();
  };
  command.option("--dir", &options.folder, "For its data, logs and cluster.json")
      .value_name("DIR")
      .required();
  count("hosts", options.size.hosts, launch::kDefaultSize.hosts);
  count("gateways", options.size.gateways, launch::kDefaultSize.gateways);
  count("controllers", options.size.controllers, launch::kDefaultSize.controllers);
  command
      .option(
          "--archivers", &options.size.archivers,
          fmt::format("Sets of three: {} if not given. 1 is less safe, and 0 is only for measuring",
                      *launch::kDefaultSize.archivers))
      .between(0, 300);
  command
      .option("--gateway-for", &options.size.dedicated_to,
              "Add a gateway that serves only this tenant")
      .value_name("TENANT");
  command.flag("--shared-disk", options.settings.shared_disk,
               "A stall of the disk is no slip, so tenants can signal through it without limit");
  command.flag("--machine-code", options.settings.machine_code,
               "Hosts that start from now on compile their guests; =false ends that");
  command.flag("--detach", options.detach, "Return once all are ready, and leave them running");
  add_json_flag(command, options.json);

  Command once = command.group("Fixed when the cluster is first made");
  launch::ClusterSettings& settings = options.settings;
  once.option("--slots", &settings.slots, "Replicas on each host").between(1, 1000);
  once.option("--port", &settings.port, "Of the first gateway; 0 picks free ports")
      .between(0, 65535);
  once.option("--etcd-members", &settings.etcd_members, "With 3, one may fail").between(1, 7);
  once.option("--machines", &settings.machines, "Label the nodes as if on this many machines")
      .between(1, 5000);
  once.option("--zones", &settings.zones, "Deal those machines out to this many zones")
      .between(1, 100);
  once.option("--transfer-mib", &settings.transfer_mib,
              "MiB a second for the snapshots of each such machine; 0 for no limit");
  once.option("--bind", &settings.bind, "The address that nodes listen on").value_name("HOST");
  once.flag("--client-tls", settings.client_tls, "Serve HTTPS; trust DIR/credentials/ca.crt");
  once.option("--call-proxy", &settings.call_proxy, "Make guests' calls through this HTTP proxy")
      .not_empty()
      .value_name("URL");
  once.flag("--no-tls", settings.no_tls, "No TLS between nodes or to etcd");
  once.flag("--insecure", settings.insecure, "Allow unprotected traffic beyond loopback");
  once.option("--s3-url", &settings.s3_url, "Where archivers keep a copy: see `tercet archiver`")
      .value_name("URL");

  Command rules = command.group("Giving one again replaces it, and restarts the controllers");
  add_tenant_options(rules, settings.tenant_calls, settings.tenant_domains);
  add_pacing_options(rules, settings.pacing);
  command.action([&options, command] {
    return up(options, [&](const std::string& flag) { return command.was_given(flag); });
  });
}

}  // namespace tercet::cli
