#include "cli/commands.h"
#include "cli/common.h"
#include "cli/node_options.h"
#include "node/controller_process.h"

namespace tercet::cli {

void add_controller(Command root) {
  Command command = root.subcommand("controller", "Run one controller, which places guests");
  auto& options = command.keep<node::ControllerOptions>();
  options.listen = "127.0.0.1:7000";
  add_node_options(command, options, "For other nodes; commands use --admin");
  add_tenant_call_option(command, options.tenant_calls);
  add_pacing_options(command.group("The timing of new guests: the same on every controller"),
                     options.pacing);
  command.action([&] { return node::run_controller(options); });
}

}  // namespace tercet::cli
