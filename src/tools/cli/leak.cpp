#include "tools/lab/leak/leak.h"

#include <algorithm>

#include "common/base/files.h"
#include "common/base/json.h"
#include "tools/cli/commands.h"
#include "tools/cli/measuring.h"
#include "tools/lab/load/waiting.h"

namespace tercet::cli {
namespace {

struct Arguments {
  leak::Settings settings;
  std::vector<std::string> senders;
  std::vector<std::string> releases;
  std::vector<std::string> also;
  std::vector<std::string> merge;
  std::string guests_dir;
  std::string out = "leak-report";
  bool json = false;
};

std::vector<const leak::Attack*> chosen_attacks(std::vector<std::string> names) {
  if (names.empty()) names = {"cpu"};
  std::vector<const leak::Attack*> chosen;
  for (const leak::Attack& attack : leak::attacks()) {
    if (std::ranges::count(names, attack.name) + std::ranges::count(names, "all") > 0) {
      chosen.push_back(&attack);
    }
  }
  return chosen;
}

Result<> write_report(const leak::Report& report, const std::filesystem::path& folder) {
  for (size_t channel = 0; channel < leak::kChannels; ++channel) {
    TERCET_TRY(write_private_file(folder / fmt::format("channel-{:c}.svg", 'a' + channel),
                                  leak::plot_svg(report, static_cast<leak::Channel>(channel))));
  }
  TERCET_TRY(write_private_file(folder / "leak.json", json::print(report)));
  return write_private_file(folder / "leak.html", leak::page_html(report));
}

Result<> show(const leak::Report& report, const Arguments& arguments) {
  fmt::print("{}\n", arguments.json ? json::print(report) : leak::describe(report));
  TERCET_TRY(write_report(report, arguments.out));
  show_progress(fmt::format("The plots are in {}/leak.html", arguments.out));
  if (!report.failures.empty()) return fail("{}", report.failures.front());
  for (const leak::Claim& claim : report.claims) {
    if (claim.required && claim.verdict == "missed") {
      return fail("missed: {}, {}. See docs/timing.md", claim.sender, claim.text);
    }
  }
  return {};
}

Result<> merge_files(const Arguments& arguments) {
  std::vector<leak::Report> reports;
  for (const std::string& file : arguments.merge) {
    auto report = read_file(file).and_then(json::parse<leak::Report>);
    if (!report || !std::ranges::all_of(report->trials, &leak::TrialResult::is_whole)) {
      return fail("{} is not a leak.json that this command wrote", file);
    }
    reports.push_back(std::move(*report));
  }
  return show(leak::merge(reports), arguments);
}

Result<> run_on(const client::Cluster& cluster, Arguments& arguments) {
  std::vector<client::Cluster> clusters = {cluster};
  for (const std::string& file : arguments.also) {
    TERCET_TRY(client::Cluster::open(file).map([&](auto other) { clusters.push_back(other); }));
  }
  leak::Settings& settings = arguments.settings;
  for (const auto& [name, wasm] :
       {std::pair{"probe", &settings.probe_wasm}, {"payments", &settings.payments_wasm}}) {
    const Result<Bytes> found = example_guest(name, arguments.guests_dir);
    TERCET_TRY(found);
    *wasm = *found;
  }
  if (arguments.releases.empty()) arguments.releases = {"second-copy", "scheduled"};

  load::catch_signals();
  const auto trials = leak::plan_trials(chosen_attacks(arguments.senders), arguments.releases);
  return show(leak::run(clusters, settings, trials, show_progress), arguments);
}

}  // namespace

void add_leak(Command root) {
  Command command = root.subcommand("leak", "Attack a guest's timing, and measure what leaks");
  auto& arguments = command.keep<Arguments>();
  leak::Settings& settings = arguments.settings;
  std::vector<std::string> names = {"all"};
  for (const leak::Attack& attack : leak::attacks()) names.emplace_back(attack.name);

  command.option("--senders", &arguments.senders, "How bits are signalled. The default is cpu")
      .comma_separated()
      .one_of(names);
  command.option("--release", &arguments.releases, "The rules to attack. The default is both")
      .comma_separated()
      .one_of({"second-copy", "scheduled"});
  command
      .option("--symbols", &settings.symbols, "Bits in each trial, if not the sender's own number")
      .between(20, 1e5);
  command.option("--active", &settings.active, "How long a 1 lasts, if not the sender's own time");
  command.option("--rate", &settings.rate, "Open-loop requests to the probe per second")
      .between(10, 1e5);
  command.option("--load", &settings.background_rate, "Payments per second on the probe's hosts")
      .between(0, 1e6);
  add_pacing_options(command, settings.deployment);
  command.option("--address", &settings.address, "This machine, as gateways reach it")
      .value_name("HOST");
  command.option("--also", &arguments.also, "Another cluster.json, to run trials side by side")
      .value_name("FILE");
  command.option("--guests-dir", &arguments.guests_dir, "Where probe.wasm and payments.wasm are")
      .value_name("DIR");
  command.option("--out", &arguments.out, "Where to write the plots").value_name("DIR");
  command.option("--merge", &arguments.merge, "Only join these leak.json files into one report")
      .comma_separated();
  add_json_flag(command, arguments.json);

  const auto open = add_cluster_option(command);
  command.action([&arguments, open]() -> Result<> {
    TERCET_TRY(make_private_folder(arguments.out));
    if (!arguments.merge.empty()) return merge_files(arguments);
    return open().and_then([&](const auto& cluster) { return run_on(cluster, arguments); });
  });
}

}  // namespace tercet::cli
