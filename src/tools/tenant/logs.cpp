#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <cerrno>
#include <future>
#include <thread>

#include "common/base/files.h"
#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

struct LogsArguments {
  std::string name;
  std::string after;
  std::string cursor_file;
  std::string prefix;  // Of each line, where several shards print.
  bool follow = false;
  bool json = false;
};

Result<std::string> first_cursor(const LogsArguments& options) {
  if (options.cursor_file.empty() || !std::filesystem::exists(options.cursor_file))
    return options.after;
  return read_file(options.cursor_file).map([](Bytes text) {
    absl::StripAsciiWhitespace(&text);
    return text;
  });
}

std::string with_prefix(std::string text, const std::string& prefix) {
  if (prefix.empty()) return text;
  if (text.ends_with('\n')) text.pop_back();
  return prefix + absl::StrReplaceAll(text, {{"\n", '\n' + prefix}}) + '\n';
}

// The cursor is saved only once its entry is written, so a crash repeats entries and loses none.
Result<> print_entries(const std::vector<api::LogEntry>& entries, const LogsArguments& options) {
  if (options.json && !options.follow) {
    print_json(entries);
  } else {
    for (const api::LogEntry& entry : entries) {
      const std::string text = options.json ? json::print(entry) + '\n'
                                            : with_prefix(harmless(entry.text), options.prefix);
      std::fputs(text.c_str(), stdout);
    }
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) return fail("cannot write the log");
  if (options.cursor_file.empty() || entries.empty()) return {};
  return write_private_file(options.cursor_file, entries.back().cursor + '\n');
}

Result<> print_logs(const client::Cluster& cluster, const LogsArguments& options) {
  Result<std::string> cursor = first_cursor(options);
  TERCET_TRY(cursor);
  const bool is_one_look = !options.follow && options.after.empty() && options.cursor_file.empty();
  for (uint64_t last = 0;; std::this_thread::sleep_for(250ms)) {
    auto entries = is_one_look ? cluster.call(api::verbs::kLogs, options.name)
                               : cluster.log_after(options.name, *cursor);
    TERCET_TRY(entries);
    // A gateway of the last release knows no cursors, and sends all that it has.
    std::erase_if(*entries,
                  [&](const auto& entry) { return entry.cursor.empty() && entry.number <= last; });
    Result<> printed = print_entries(*entries, options);
    if (!printed && errno == EPIPE) return {};  // Its reader, such as `head`, has had enough.
    if (!printed || !options.follow) return printed;
    if (entries->empty()) continue;
    *cursor = entries->back().cursor;
    last = entries->back().number;
  }
}

Result<> print_logs_of_guest_or_shards(const client::Cluster& cluster,
                                       const LogsArguments& options) {
  std::vector<std::future<Result<>>> followers;
  TERCET_TRY(for_guest_or_shards(cluster, options.name, [&](const Target& each) -> Result<> {
    if (each.suffix.empty()) return print_logs(cluster, options);
    if (options.json || !options.after.empty())
      return fail("each shard has a log of its own, so --json and --after need the name of one");
    LogsArguments its = options;
    its.name = each.name;
    its.prefix = each.name + ": ";
    if (!its.cursor_file.empty()) its.cursor_file += each.suffix;
    if (!options.follow) return print_logs(cluster, its);
    followers.push_back(std::async(std::launch::async, [&cluster, its] {
      Result<> ended = print_logs(cluster, its);
      if (!ended) fmt::print(stderr, "tercet: {}{}\n", its.prefix, ended.error().message);
      return ended;
    }));
    return {};
  }));
  Result<> all;
  for (auto& follower : followers) {
    if (!follower.get()) all = fail("not every shard's log could be followed");
  }
  return all;
}

}  // namespace

void add_logs(Command root) {
  Command command = root.subcommand("logs", "Show a guest's newest voted stdout and stderr");
  auto& options = command.keep<LogsArguments>();
  command.option("NAME", &options.name, "The guest").required();
  command.flag("-f,--follow", options.follow, "Go on showing more; in JSON, one entry a line");
  command.option("--after", &options.after, "Show only what follows the entry with this cursor")
      .value_name("CURSOR");
  command
      .option("--cursor-file", &options.cursor_file,
              "Go on from the cursor in this file, and keep the newest there")
      .value_name("FILE");
  add_json_flag(command, options.json);
  cluster_action(command, [&](const client::Cluster& cluster) {
    return print_logs_of_guest_or_shards(cluster, options);
  });
}

}  // namespace tercet::cli
