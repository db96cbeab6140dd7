#include "common/base/files.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {

void add_token(Command root) {
  Command command = root.subcommand(
      "token", "Make a cluster.json for a tenant, which reaches only that tenant's guests");
  struct Options {
    std::string tenant;
    std::string out;
    Quota quota;
    bool keep = false;
    bool revoke = false;
    bool overlap = false;
    bool end_overlap = false;
    bool json = false;
  };
  auto& options = command.keep<Options>();
  command.option("TENANT", &options.tenant, "Any earlier token of theirs stops working").required();
  command.option("--out", &options.out, "Write it here, not to stdout").value_name("FILE");
  command.flag("--keep", options.keep, "Make none, and let the present one work on");
  command.flag("--revoke", options.revoke, "Make none. Their guests keep running");
  command.flag("--overlap", options.overlap, "Let the present one work beside the new one");
  command.flag("--end-overlap", options.end_overlap, "Make none, and let only the newest work");
  add_json_flag(command, options.json);
  for (const QuotaKind& kind : quota_kinds()) {
    command.group("The quota, where what is not named stays")
        .option(std::string(kind.flag), &(options.quota.*kind.limit),
                fmt::format("The most {}: at first {}", kind.what, Quota{}.most(kind.limit)));
  }

  cluster_action(command, [&](const client::Cluster& cluster) -> Result<> {
    const bool changes_quota = options.quota != Quota{};
    if (options.keep && (options.revoke || !changes_quota)) {
      return fail(
          "--keep goes with a change of the quota, such as --max-guests, and not with --revoke");
    }
    if (options.keep + options.revoke + options.overlap + options.end_overlap > 1) {
      return fail("give only one of --keep, --revoke, --overlap and --end-overlap");
    }
    if (!options.out.empty() && !options.keep && !options.revoke && !options.end_overlap)
      TERCET_TRY(check_can_write(options.out));
    if (changes_quota)
      TERCET_TRY(cluster.call(api::verbs::kSetQuota, options.tenant, options.quota));
    if (options.keep) {
      report_done(options.json, fmt::format("Changed the quota of {}.", options.tenant));
      return {};
    }
    if (options.end_overlap) {
      TERCET_TRY(cluster.call(api::verbs::kEndFormerToken, options.tenant));
      report_done(options.json, fmt::format("Only the newest token of {} works.", options.tenant));
      return {};
    }
    if (options.revoke) {
      TERCET_TRY(cluster.call(api::verbs::kRevokeToken, options.tenant));
      report_done(options.json, fmt::format("Revoked the token of {}.", options.tenant));
      return {};
    }
    const Result<std::string> token =
        cluster
            .call(options.overlap ? api::verbs::kIssueNextToken : api::verbs::kIssueToken,
                  options.tenant)
            .map([](const api::Token& issued) { return issued.token; });
    TERCET_TRY(token);
    const client::ClusterFile file{cluster.file().controllers, *token, cluster.file().authority};
    if (options.out.empty()) {
      print_json(file);
    } else {
      if (const Result<> written = file.write(options.out); !written) {
        return fail("{}. The new token is in force, and is lost: run this again",
                    written.error().message);
      }
      report_done(options.json, fmt::format("Give {} to {}.", options.out, options.tenant));
    }
    return {};
  });
}

}  // namespace tercet::cli
