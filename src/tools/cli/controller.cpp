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
  command.option("--data-dir", &options.data_dir,
                 "For what shows it that etcd is an old copy. Never restore it with etcd");
  add_tenant_options(command, options.tenant_calls, options.tenant_domains);
  add_pacing_options(command.group("The timing of new guests: the same on every controller"),
                     options.pacing);
  command.action([&] { return controller::run_controller(options); });
}

}  // namespace tercet::cli
