#include <span>

#include "tools/command/common.h"
#include "tools/tenant/commands.h"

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

}  // namespace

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
    const Result<api::UsageView> usage = cluster.call(api::verbs::kUsage, options.name);
    TERCET_TRY(usage);
    options.json ? print_json(*usage) : print_usage(*usage);
    return {};
  });
}

}  // namespace tercet::cli
