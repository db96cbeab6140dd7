#include "cluster/api/tokens.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

struct PageLink {
  std::string url;

  TERCET_FIELDS(url)
};

}  // namespace

void add_page(Command root) {
  Command command = root.subcommand(
      "page", "Print the live page's URL. Whoever has it can watch the cluster, but not change it");
  auto& json = command.keep<bool>();
  add_json_flag(command, json);

  cluster_action(command, [&](const client::Cluster& cluster) -> Result<> {
    const Result<std::string> leader = cluster.leader_for_operator();
    TERCET_TRY(leader);
    const PageLink page{fmt::format("{}{}{}/page/index.html", *leader, api::kViewPrefix,
                                    api::viewer_token(cluster.file().token))};
    json ? print_json(page) : fmt::print("{}\n", page.url);
    return {};
  });
}

}  // namespace tercet::cli
