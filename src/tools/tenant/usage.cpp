#include <span>

#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

std::vector<std::string> summarize(std::span<const api::UsageSecondView> seconds, uint32_t mips) {
  api::UsageSecondView sum;
  for (const api::UsageSecondView& second : seconds) {
    sum.answers += second.answers;
    sum.client_errors += second.client_errors;
    sum.server_errors += second.server_errors;
    sum.instructions += second.instructions;
  }
  const auto rate = [&](uint64_t count) { return 1.0 * count / seconds.size(); };
  return {fmt::format("{} s", seconds.size()),
          fmt::format("{:.1f}", rate(sum.answers)),
          fmt::format("{:.1f}", rate(sum.client_errors)),
          fmt::format("{:.1f}", rate(sum.server_errors)),
          fmt::format("{:.1f}% of {} mips", 100 * rate(sum.instructions) / (mips * 1e6), mips),
          sum.answers == 0 ? "-" : std::to_string(sum.instructions / sum.answers)};
}

void print_usage(const api::UsageView& usage) {
  Table rates{{"THE LAST", "ANSWERS/S", "4XX/S", "5XX/S", "CLOCK IN USE", "INSTRUCTIONS EACH"}};
  size_t shown = 0;
  for (const size_t wanted : {1, 10, 60}) {
    if (shown == usage.seconds.size()) break;
    shown = std::min(wanted, usage.seconds.size());
    rates.push_back(summarize(std::span(usage.seconds).last(shown), usage.mips));
  }
  print_table(rates);
  print_holds("It", usage);
  if (usage.present_mips < usage.mips) {
    fmt::print(
        "It is slowed to {} of its {} mips, since its work took longer than its clock says.\n"
        "Its speed comes back step by step. Work that jumps about a large memory is the usual "
        "cause.\n\n",
        usage.present_mips, usage.mips);
  }

  Table answers{{"STATUS", "ANSWERS", "FROM"}};
  for (const auto& [status, by_guest, count] : usage.answers) {
    answers.push_back(
        {std::to_string(status), std::to_string(count), by_guest ? "guest" : "gateway"});
  }
  print_table(answers);
  if (usage.answers.empty()) fmt::print("It has answered nothing since it came to its gateway.\n");
  fmt::print("It uses {}% of its memory, {}% of its data and {}% of its room for keys.\n",
             usage.memory_used_percent, usage.data_used_percent, usage.key_fill_percent);
  if (usage.store_full) fmt::print("Its store is full: delete keys, or raise --data-mib.\n");
}

std::string why_feed_is_behind(const std::string& guest, const api::FeedView& feed) {
  if (feed.state == "damaged") return "The store's file is damaged";
  if (feed.failures > 0) {
    return fmt::format(
        "{} in a row, the last with {}: see `tercet logs {}`",
        counted(feed.failures, "attempt has failed", "attempts have failed"),
        feed.last_status == 0 ? "no response" : fmt::format("status {}", feed.last_status), guest);
  }
  if (feed.state == "beginning") return "The receiver has yet to take the first batch of a copy";
  if (feed.state == "copying")
    return fmt::format("It is copying the present keys, and has read {}", feed.copied_keys);
  return "The receiver is slow, or commits come faster than batches can carry them";
}

}  // namespace

void print_feed(const std::string& guest, const api::UsageView& usage) {
  if (!usage.feed) return;
  const api::FeedView& feed = *usage.feed;
  const std::string gaps =
      feed.gaps == 0 ? "" : fmt::format(" It has had {}.", counted(feed.gaps, "gap", "gaps"));
  if (!feed.behind_since) return fmt::print("The feed of {} is current.{}\n", guest, gaps);
  const double now = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  fmt::print("The feed of {} is {:.0f} s behind, and its backlog is {}% full. {}.{}\n", guest,
             std::max(0.0, now - *feed.behind_since), feed.backlog_percent,
             why_feed_is_behind(guest, feed), gaps);
}

void print_holds(const std::string& guest, const api::UsageView& usage) {
  uint64_t held = 0;
  double longest_ms = 0;
  for (const api::UsageSecondView& second : usage.seconds) {
    held += second.held;
    longest_ms = std::max(longest_ms, second.longest_hold_ms);
  }
  if (held == 0) return;
  fmt::print(
      "{} has had {} replies or calls held by the schedule in the last {} s, for up to {:g} ms. "
      "That follows when machines, or its own work, miss the deadline.\n",
      guest, held, usage.seconds.size(), longest_ms);
}

void add_usage(Command root) {
  Command command = root.subcommand("usage", "Show a guest's rates, statuses and use of its clock");
  struct Options {
    std::string name;
    bool json = false;
  };
  auto& options = command.keep<Options>();
  command.option("NAME", &options.name, "The guest").required();
  add_json_flag(command, options.json);

  cluster_action(command, [&](const client::Cluster& cluster) -> Result<> {
    return for_guest_or_shards(cluster, options.name, [&](const Target& each) -> Result<> {
      const Result<api::UsageView> usage = cluster.call(api::verbs::kUsage, each.name);
      TERCET_TRY(usage);
      if (!options.json && !each.suffix.empty()) fmt::print("{}:\n", each.name);
      options.json ? print_json(*usage) : print_usage(*usage);
      if (!options.json) print_feed(each.name, *usage);
      return {};
    });
  });
}

}  // namespace tercet::cli
