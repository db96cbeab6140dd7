#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

struct HistoryArguments {
  std::string subject;
  std::string tenant;
  bool json = false;
};

struct HistoryReport {
  std::vector<api::ActionView> actions;

  TERCET_FIELDS(actions)
};

Result<> show(const client::Cluster& cluster, const HistoryArguments& options) {
  auto actions = cluster.history();
  TERCET_TRY(actions);
  std::erase_if(*actions, [&](const api::ActionView& action) {
    return (!options.subject.empty() && action.subject != options.subject) ||
           (!options.tenant.empty() && action.tenant != options.tenant);
  });
  if (options.json) {
    print_json(HistoryReport{*actions});
    return {};
  }
  Table table{{"WHEN", "WHO", "TOKEN", "DID", "TO", "DETAIL"}};
  for (const api::ActionView& action : *actions) {
    table.push_back({action.at, action.by, action.token, action.action, harmless(action.subject),
                     harmless(action.detail)});
  }
  actions->empty() ? fmt::print("Nothing is recorded.\n") : print_table(table);
  return {};
}

}  // namespace

void add_history(Command root) {
  Command command =
      root.subcommand("history", "Show who deployed, upgraded, stopped or rotated what");
  auto& options = command.keep<HistoryArguments>();
  command.option("NAME", &options.subject, "Only what was done to this guest, node or tenant");
  command.option("--tenant", &options.tenant, "Only what this tenant can read");
  add_json_flag(command, options.json);
  cluster_action(command, [&](const client::Cluster& cluster) { return show(cluster, options); });
}

}  // namespace tercet::cli
