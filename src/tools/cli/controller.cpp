#include "controller/main/controller_process.h"
#include "tools/cli/commands.h"
#include "tools/cli/node_options.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_controller(Command root) {
  Command command = root.subcommand("controller", "Run one controller, which places guests");
  auto& options = command.keep<controller::ControllerProcessOptions>();
  options.listen = "127.0.0.1:7000";
  add_node_options(command, options, "For other nodes; commands use --admin");
  add_etcd_option(command, options);
  command.flag("--no-archive", options.no_archive,
               "The cluster has no archivers, and so no protection against an old or lost etcd");
  command.option("--data-dir", &command.keep<std::string>(), "Ignored: a controller needs no disk");
  command.option("--bystander", &options.bystander,
                 "Where it answers gateways' roll calls, as HOST:PORT (default: a free port)");
  command.flag("--no-bystander", options.no_bystander,
               "It answers no roll calls, as when it is farther from the gateways than hosts are");
  command.option("--shared-disk", &options.shared_disk,
                 "A folder on the disk that all hosts share. A stall of that disk is then no slip, "
                 "so tenants can signal through it without limit");
  add_tenant_options(command, options.tenant_calls, options.tenant_domains);
  add_pacing_options(
      command.group(
          "The timing of new guests, and the deadline of all: the same on every controller"),
      options.pacing);
  command.action([&] { return controller::run_controller(options); });
}

}  // namespace tercet::cli
