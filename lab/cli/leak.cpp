#include "lab/leak/leak.h"

#include <algorithm>

#include "common/base/files.h"
#include "common/base/json.h"
#include "lab/cli/commands.h"
#include "lab/cli/measuring.h"
#include "lab/load/waiting.h"
#include "tools/command/lab_commands.h"

namespace tercet::cli {
namespace {

struct Arguments {
  leak::LeakSettings settings;
  std::vector<std::string> senders;
  std::vector<std::string> releases;
  std::vector<std::string> also;
  std::vector<std::string> merge;
  uint32_t part = 1;
  uint32_t parts = 1;
  std::string guests_dir;
  std::string out = "leak-report";
  bool json = false;
};

std::vector<const leak::Attack*> chosen_attacks(std::vector<std::string> names) {
  if (names.empty()) names = {"cpu"};
  std::vector<const leak::Attack*> chosen;
  for (const leak::Attack& attack : leak::attacks()) {
    const auto named = [&](std::string_view name) { return std::ranges::count(names, name) > 0; };
    if (named(attack.name) || named("all") || named(attack.group())) {
      chosen.push_back(&attack);
    }
  }
  return chosen;
}

Result<> write_report(const leak::LeakReport& report, const std::filesystem::path& folder) {
  for (size_t channel = 0; channel < leak::kChannels; ++channel) {
    TERCET_TRY(write_private_file(folder / fmt::format("channel-{:c}.svg", 'a' + channel),
                                  leak::plot_svg(report, static_cast<leak::Channel>(channel))));
  }
  TERCET_TRY(write_private_file(folder / "leak.json", json::print(report)));
  return write_private_file(folder / "leak.html", leak::page_html(report));
}

Result<> show(const leak::LeakReport& report, const Arguments& arguments) {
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
  std::vector<leak::LeakReport> reports;
  for (const std::string& file : arguments.merge) {
    auto report = read_file(file).and_then(json::parse<leak::LeakReport>);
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
  leak::LeakSettings& settings = arguments.settings;
  for (const auto& [name, wasm] :
       {std::pair{"spy", &settings.spy_wasm}, {"payments", &settings.payments_wasm}}) {
    const Result<Bytes> found = example_guest(name, arguments.guests_dir);
    TERCET_TRY(found);
    *wasm = *found;
  }
  if (arguments.releases.empty()) arguments.releases = {"second-copy", "scheduled"};

  // Reports keep the rule's first name.
  std::ranges::replace(arguments.releases, std::string("at-once"), std::string("second-copy"));
  if (arguments.part > arguments.parts) return fail("--part must be at most --parts");
  if (const size_t hosts = settings.deployment.on.size(); hosts != 0 && hosts != 3) {
    return fail("--on takes three hosts");
  }
  if (!settings.senders_hosts.empty() && settings.deployment.on.empty()) {
    return fail("--senders-on needs --on");
  }

  settings.on_progress = show_progress;
  load::catch_signals();
  const auto trials =
      leak::part_of(leak::plan_trials(chosen_attacks(arguments.senders), arguments.releases),
                    arguments.part, arguments.parts);
  return show(leak::run(clusters, settings, trials), arguments);
}

}  // namespace

void add_leak(Command root) {
  Command command = kLeakCommand.add_to(root);
  auto& arguments = command.keep<Arguments>();
  leak::LeakSettings& settings = arguments.settings;
  std::vector<std::string> names = {"all", "guests", "faults", "keys"};
  for (const leak::Attack& attack : leak::attacks()) names.emplace_back(attack.name);

  command.option("--senders", &arguments.senders, "How bits are signalled. The default is cpu")
      .comma_separated()
      .one_of(names);
  command.option("--release", &arguments.releases, "The rules to attack. The default is both")
      .comma_separated()
      .one_of({"scheduled", "at-once", "second-copy"});
  command
      .option("--symbols", &settings.symbols, "Bits in each trial, if not the sender's own number")
      .between(20, 1e5);
  command.option("--duration", &settings.length, "Or how long each trial lasts");
  command.option("--active", &settings.active, "How long a 1 lasts, if not the sender's own time");
  command.option("--rate", &settings.rate, "Open-loop requests to the receiver per second")
      .between(10, 1e5);
  command.option("--load", &settings.background_rate, "Payments per second beside a fault")
      .between(0, 1e6);
  command.option("--on", &settings.deployment.on, "The receiver's hosts")
      .comma_separated()
      .value_name("HOST,HOST,HOST");
  command.option("--senders-on", &settings.senders_hosts, "The senders' other hosts")
      .comma_separated()
      .value_name("HOST,...");
  command.option("--gateway", &settings.deployment.gateway, "The receiver's gateway");
  command.option("--through", &settings.through, "Another gateway, to pass its requests on")
      .value_name("GATEWAY");
  add_pacing_options(command, settings.deployment);
  command.option("--address", &settings.address, "This machine, as gateways reach it")
      .value_name("HOST");
  command.option("--also", &arguments.also, "Another cluster.json, to run trials side by side")
      .value_name("FILE");
  command.option("--parts", &arguments.parts, "Deal the senders out among this many commands")
      .between(1, 1000);
  command.option("--part", &arguments.part, "And be this one of them. Then --merge their reports")
      .between(1, 1000);
  command.option("--guests-dir", &arguments.guests_dir, "Where spy.wasm and payments.wasm are")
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
