#include "cli/common.h"

namespace tercet::cli {

void add_json_flag(Command command, bool& json) {
  command.flag("--json", json, "Report in JSON, for programs");
}

void cluster_action(Command command, std::function<Result<>(const client::Cluster&)> run) {
  auto& path = command.keep<std::string>();
  command.option("--cluster", &path, "The cluster's cluster.json")
      .from_environment("TERCET_CLUSTER")
      .value_name("FILE");
  command.action([&path, run = std::move(run)]() -> Result<> {
    if (path.empty()) {
      return fail(
          "which cluster? Pass --cluster D/cluster.json or set TERCET_CLUSTER; "
          "`tercet up --dir D` starts one");
    }
    return client::Cluster::open(path).and_then(run);
  });
}

}  // namespace tercet::cli
