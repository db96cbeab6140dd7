#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/launch/local_cluster.h"

namespace tercet::cli {

void add_down(Command root) {
  Command command = root.subcommand("down", "Stop a cluster that `up` started, and keep its data");
  auto& folder = command.keep<std::string>();
  auto& json = command.keep<bool>();
  command.option("--dir", &folder, "As given to `up`").value_name("DIR").required();
  add_json_flag(command, json);

  command.action([&]() -> Result<> {
    const Result<size_t> stopped =
        launch::LocalCluster::find(folder).and_then([](const auto& found) { return found.stop(); });
    TERCET_TRY(stopped);
    report_done(json, fmt::format("Stopped {}.", counted(*stopped, "process", "processes")));
    return {};
  });
}

}  // namespace tercet::cli
