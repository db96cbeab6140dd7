#include "common/spec/spec.h"
#include "host/main/host_process.h"
#include "tools/cli/commands.h"
#include "tools/cli/node_options.h"

namespace tercet::cli {

void add_host(Command root) {
  Command command = root.subcommand("host", "Run one host, which runs replicas");
  auto& options = command.keep<host::HostProcessOptions>();
  options.listen = "127.0.0.1:7100";
  add_node_options(command, options, "For gateways and other hosts");
  command
      .option("--join", &options.join, "Each controller's --listen, and then any gateway's --proxy")
      .comma_separated()
      .value_name("HOST:PORT,...")
      .required();
  command.option("--data-dir", &options.data_dir, "For its log and snapshots, and nothing else")
      .value_name("DIR")
      .required();
  command.option("--slots", &options.slots, "How many replicas it takes").between(1, 1000);
  command.option("--memory-mib", &options.memory_mib,
                 "Budget for all that its replicas can take; 0 for none");
  command.option(
      "--mips", &options.mips,
      fmt::format("Budget for its guests' --mips: {} a core forbids overcommitting; 0 for none",
                  kMipsPerCore));
  command.option(
      "--disk-mib", &options.disk_mib,
      "Budget for guests that are larger than memory; 0 for none [default: its whole file system]");
  command.option("--threads", &options.threads,
                 "Cores for guest code, which placement reserves; 0 for all, up to 8");
  command.option("--transfer-mib", &options.transfer_mib,
                 "MiB a second for all snapshots to and from its whole machine; 0 for no limit");
  command.flag("--machine-code", options.machine_code,
               "Compile guests to x86-64, in place of interpreting them");
  command.flag("--unconfined", options.unconfined, "Do without seccomp and Landlock");
  add_record_option(command, options);
  command.action([&] { return host::run_host(options); });
}

}  // namespace tercet::cli
