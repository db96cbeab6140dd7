#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_quota(Command root) {
  Command command = root.subcommand("quota", "Show what a tenant may have, and has");
  struct Options {
    std::string tenant = api::kOwnTenant;
    bool json = false;
  };
  auto& options = command.keep<Options>();
  command.option("TENANT", &options.tenant, "Only the operator need name one").hide_default();
  add_json_flag(command, options.json);

  cluster_action(command, [&](const client::Cluster& cluster) -> Result<> {
    const auto lines = cluster.call(api::verbs::kQuota, options.tenant);
    TERCET_TRY(lines);
    Table table{{"QUOTA", "USED", "MOST", "THE OPERATOR'S FLAG"}};
    for (const api::QuotaLineView& line : *lines) {
      table.push_back({line.what, line.used ? std::to_string(*line.used) : "-",
                       std::to_string(line.most), line.flag});
    }
    options.json ? print_json(*lines) : print_table(table);
    return {};
  });
}

}  // namespace tercet::cli
