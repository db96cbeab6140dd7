#include <absl/strings/ascii.h>
#include <unistd.h>

#include <iostream>

#include "common/base/files.h"
#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/review.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

struct StopArguments {
  std::string name;
  bool yes = false;
  bool unprotect = false;
  bool force = false;
  std::string backup;
  BackupPassword password;
};

Result<> confirm(const StopArguments& options) {
  if (options.yes) return {};
  if (!isatty(STDIN_FILENO) || !isatty(STDERR_FILENO)) {
    return fail(
        "this would delete {} with all its state, and there is no terminal to ask on: add --yes",
        options.name);
  }
  fmt::print(stderr, "This deletes {}, with its memory, files and keys. Stop it? [y/N] ",
             options.name);
  std::string answer;
  std::getline(std::cin, answer);
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  if (answer == "y" || answer == "yes") return {};
  return fail("{} was not stopped", options.name);
}

// A planned move must not end at its stop.
Result<> check_restorable(const client::Cluster& cluster, const std::string& name) {
  const Result<> restorable = cluster.call(api::verbs::kRestorable, name);
  // Other failures are left to the stop: the guest may be gone, or the leader of an older release.
  if (restorable || restorable.error().message.find(api::kNotRestorable) == std::string::npos)
    return {};
  return fail("{}. So {} was not stopped. With --force it is stopped all the same",
              restorable.error().message, name);
}

}  // namespace

void add_stop(Command root) {
  Command command = root.subcommand("stop", "Stop a guest, and delete its state");
  auto& options = command.keep<StopArguments>();
  command.option("NAME", &options.name, "The guest").required();
  command.flag("--yes", options.yes, "Do not ask first. Needed where there is no terminal");
  command
      .option("--backup", &options.backup, "First hold it, and write a backup that lacks nothing")
      .value_name("FILE");
  options.password.add_options_for_writing(command);
  command.flag("--unprotect", options.unprotect, "Even if it was deployed with --protect");
  command.flag(
      "--force", options.force,
      "Even if its archivers lack some of what it confirmed, or you could not restore its backup");

  cluster_order(command, [&](const client::Cluster& cluster) -> Result<std::string> {
    if ((options.password.was_given() || options.password.is_plain()) && options.backup.empty())
      return fail("--password-file and --plain go with --backup");
    if (!options.backup.empty()) TERCET_TRY(check_can_write(options.backup));
    TERCET_TRY(confirm(options));
    TERCET_TRY(options.password.read());
    return summarize_guest_or_shards(
        cluster, options.name, [&](const Target& each) -> Result<std::string> {
          if (!options.backup.empty() && !options.force)
            TERCET_TRY(check_restorable(cluster, each.name));
          const auto stop = [&](const api::StopRequest& request) {
            auto verb = options.unprotect ? api::verbs::kStopProtected : api::verbs::kStop;
            const std::string pattern =
                fmt::format("{}{}", verb.pattern, options.force ? "?force=true" : "");
            verb.pattern = pattern.c_str();
            // The archivers first reread all of a large ledger.
            return cluster.call(verb, each.name, request, /*timeout=*/2h);
          };
          TERCET_TRY(options.backup.empty()
                         ? stop({})
                         : back_up_and_stop(cluster, each.name, options.backup + each.suffix,
                                            options.password, stop));
          return fmt::format("Stopped {}.", each.name);
        });
  });
}

}  // namespace tercet::cli
