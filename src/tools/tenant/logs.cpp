#include <thread>

#include "tools/command/common.h"
#include "tools/tenant/commands.h"

namespace tercet::cli {
namespace {

struct LogsArguments {
  std::string name;
  bool follow = false;
  bool json = false;
};

Result<> print_logs(const client::Cluster& cluster, const LogsArguments& options) {
  for (uint64_t next = 0;; std::this_thread::sleep_for(250ms)) {
    const Result<std::vector<api::LogEntry>> entries =
        cluster.call(api::verbs::kLogs, options.name);
    TERCET_TRY(entries);
    if (options.json && !options.follow) {
      print_json(*entries);
      return {};
    }
    for (const api::LogEntry& entry : *entries) {
      if (entry.number < next) continue;
      next = entry.number + 1;
      const std::string text = options.json ? json::print(entry) + '\n' : harmless(entry.text);
      std::fputs(text.c_str(), stdout);
    }
    if (std::fflush(stdout) != 0 || !options.follow) return {};
  }
}

}  // namespace

void add_logs(Command root) {
  Command command = root.subcommand("logs", "Show a guest's newest voted stdout and stderr");
  auto& options = command.keep<LogsArguments>();
  command.option("NAME", &options.name, "The guest").required();
  command.flag("-f,--follow", options.follow, "Go on showing more; in JSON, one entry a line");
  add_json_flag(command, options.json);
  cluster_action(command,
                 [&](const client::Cluster& cluster) { return print_logs(cluster, options); });
}

}  // namespace tercet::cli
