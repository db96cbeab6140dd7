#include <unistd.h>

#include <iostream>

#include "tools/cli/commands.h"
#include "tools/cli/common.h"

namespace tercet::cli {
namespace {

struct StopArguments {
  std::string name;
  bool yes = false;
  bool unprotect = false;
};

// A script that was started from a terminal, and reads this command's output, is not asked.
bool is_confirmed(const StopArguments& options) {
  if (options.yes || !isatty(STDIN_FILENO) || !isatty(STDERR_FILENO)) return true;
  fmt::print(stderr, "This deletes {}, with its memory, files and keys. Stop it? [y/N] ",
             options.name);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "Y" || answer == "yes";
}

}  // namespace

void add_stop(Command root) {
  Command command = root.subcommand("stop", "Stop a guest, and delete its state");
  auto& options = command.keep<StopArguments>();
  command.option("NAME", &options.name, "The guest").required();
  command.flag("--yes", options.yes, "Do not ask first, even on a terminal");
  command.flag("--unprotect", options.unprotect, "Even if it was deployed with --protect");

  cluster_order(command, [&](const client::Cluster& cluster) -> Result<std::string> {
    if (!is_confirmed(options)) return fail("{} was not stopped", options.name);
    TERCET_TRY(options.unprotect ? cluster.call(api::verbs::kStopProtected, options.name)
                                 : cluster.stop(options.name));
    return fmt::format("Stopped {}.", options.name);
  });
}

}  // namespace tercet::cli
