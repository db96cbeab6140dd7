#include "tools/cli/commands.h"
#include "tools/cli/common.h"
#include "tools/cli/secrets.h"

namespace tercet::cli {
namespace {

struct CallerTokenArguments {
  std::string name;
  std::string file;
  bool overlap = false;
  bool end_overlap = false;
};

Result<std::string> change(const client::Cluster& cluster, const CallerTokenArguments& options) {
  if (options.file.empty() != options.end_overlap || (options.overlap && options.end_overlap)) {
    return fail("give either a FILE with the new token, or --end-overlap");
  }
  if (options.end_overlap) {
    TERCET_TRY(cluster.call(api::verbs::kEndFormerCallerToken, options.name));
    return fmt::format("Only the newest token works for {}.", options.name);
  }
  const Result<std::string> token = read_token(options.file);
  TERCET_TRY(token);
  TERCET_TRY(cluster.call(api::verbs::kSetCallerToken, options.name, {*token, options.overlap}));
  if (!options.overlap) return fmt::format("Only the new token works for {}.", options.name);
  return fmt::format(
      "The new token works for {0}. Once its callers use that, run `tercet caller-token {0} "
      "--end-overlap`.",
      options.name);
}

}  // namespace

void add_caller_token(Command root) {
  Command command = root.subcommand(
      "caller-token", "Change the token that a guest's callers show. The guest does not notice");
  auto& options = command.keep<CallerTokenArguments>();
  command.option("NAME", &options.name, "The guest").required();
  command.option("FILE", &options.file, "A file with the new token, or - for stdin");
  command.flag("--overlap", options.overlap, "Let the present token work too");
  command.flag("--end-overlap", options.end_overlap, "Let only the newest work");
  cluster_order(command, [&](const client::Cluster& cluster) { return change(cluster, options); });
}

}  // namespace tercet::cli
