#include "tools/cli/commands.h"
#include "tools/fleet/machine_runner.h"
#include "tools/fleet/node_folder.h"

namespace tercet::cli {
namespace {

struct MachineArguments {
  std::string folder;
  std::string data;
  std::string logs;
};

Result<> run_folder(const MachineArguments& options) {
  const std::filesystem::path folder = options.folder;
  if (std::error_code ignored; exists(folder / fleet::kCommandFile, ignored)) {
    return tl::unexpected(fleet::exec_node(folder, options.data));
  }
  return fleet::run_machine(
      {folder, options.data, options.logs.empty() ? options.data + "/logs" : options.logs});
}

}  // namespace

void add_machine(Command root) {
  Command command = root.subcommand(
      "machine", "Run this machine's nodes, and restart any that ends. SIGHUP takes up an edit");
  auto& options = command.keep<MachineArguments>();
  command
      .option("FOLDER", &options.folder,
              "The machine's folder from `tercet fleet`, or one node's folder in that")
      .required();
  command.option("--data-dir", &options.data, "For the nodes' data")
      .value_name("DIR")
      .not_empty()
      .required();
  command.option("--log-dir", &options.logs, "For their logs; by default logs/ in --data-dir")
      .value_name("DIR");
  command.action([&] { return run_folder(options); });
}

}  // namespace tercet::cli
