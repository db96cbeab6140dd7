#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/secrets.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

struct CallerTokenArguments {
  std::string name;
  std::string file;
  bool overlap = false;
  bool end_overlap = false;
  bool former = false;
  bool close = false;
  bool open = false;
};

Result<std::string> change(const client::Cluster& cluster, const CallerTokenArguments& options,
                           std::optional<Result<std::string>>& read) {
  const bool needs_file = !options.end_overlap && !options.close && !options.open;
  if (options.file.empty() == needs_file ||
      options.overlap + options.end_overlap + options.former + options.close + options.open > 1) {
    return fail("give either a FILE with the token, or one of --end-overlap, --close and --open");
  }
  if (options.close) {
    TERCET_TRY(cluster.call(api::verbs::kCloseToCallers, options.name));
    return fmt::format("{} is closed to all callers, until it is given a token.", options.name);
  }
  if (options.open) {
    TERCET_TRY(cluster.call(api::verbs::kOpenToCallers, options.name));
    return fmt::format("Anyone may call {}.", options.name);
  }
  if (options.end_overlap) {
    TERCET_TRY(cluster.call(api::verbs::kEndFormerCallerToken, options.name));
    return fmt::format("Only the newest token works for {}.", options.name);
  }
  if (!read) read = read_token(options.file);  // Stdin can be read only once.
  const Result<std::string>& token = *read;
  TERCET_TRY(token);
  if (options.former) {
    TERCET_TRY(cluster.call(api::verbs::kNameFormerCallerToken, options.name, {*token}));
    return fmt::format("The callers of {} can now repeat what was sent with that token.",
                       options.name);
  }
  TERCET_TRY(cluster.set_caller_token(options.name, {*token, options.overlap}));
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
  command.flag("--close", options.close, "Let no token work");
  command.flag("--open", options.open, "Let anyone call, with no token");
  command.flag("--former", options.former,
               "FILE has a token that callers once used. Let them repeat what they sent with it");
  cluster_order(command, [&](const client::Cluster& cluster) {
    std::optional<Result<std::string>> token;
    return summarize_guest_or_shards(
        cluster, options.name,
        [&](const Target& each) {
          CallerTokenArguments its = options;
          its.name = each.name;
          return change(cluster, its, token);
        },
        ShardsNeeded::kAll);
  });
}

}  // namespace tercet::cli
