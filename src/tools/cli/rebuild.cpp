#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <thread>

#include "common/base/clock.h"
#include "tools/cli/commands.h"
#include "tools/cli/forced_recovery.h"
#include "tools/command/common.h"
#include "tools/launch/local_cluster.h"

namespace tercet::cli {
namespace {

constexpr Duration kPollPeriod = 200ms;
// For each thing that is awaited: a leader, the nodes, and the next guest to come out of recovery.
constexpr Duration kPatience = 60s;

struct RebuildArguments {
  std::string folder;
  api::RebuildRequest request;
  std::vector<std::string> force;
  uint32_t hosts = 1;
  Duration wait = 10s;
  bool json = false;
};

// A round is safe to repeat, whatever became of the last.
Result<api::RebuildView> insist(const client::Cluster& cluster,
                                const api::RebuildRequest& request) {
  for (const RealTime began = real_now();; std::this_thread::sleep_for(kPollPeriod)) {
    Result<api::RebuildView> round = cluster.call(api::verbs::kRebuild, {}, request);
    if (round || real_now() - began > kPatience) return round;
  }
}

// No disk says how many hosts there were, so it waits until no more come. Hosts that were running
// exit when they find etcd empty, and `restart` stands in for their service manager.
Result<api::RebuildView> gather_nodes(const client::Cluster& cluster,
                                      const RebuildArguments& options,
                                      const std::function<Result<>()>& restart) {
  api::RebuildRequest request = options.request;
  request.dry_run = true;
  const auto has_gateway = [](const api::ClusterView& status) {
    return std::ranges::count(status.gateways, "up", &api::GatewayView::state) > 0;
  };
  std::set<std::string> seen;
  for (RealTime joined_at = real_now();; std::this_thread::sleep_for(kPollPeriod)) {
    const RealTime asked_at = real_now();
    Result<api::RebuildView> round = insist(cluster, request);
    TERCET_TRY(round);
    for (const std::string& host : round->hosts) {
      if (seen.insert(host).second) joined_at = asked_at;
    }
    const bool has_hosts = round->hosts.size() >= options.hosts;
    if (has_hosts && cluster.status().map(has_gateway).value_or(false)) {
      if (asked_at - joined_at >= options.wait) return round;
    } else if (asked_at - joined_at < kPatience) {
      TERCET_TRY(restart());
    } else if (has_hosts) {
      return fail("no gateway is up: start one");
    } else {
      return fail("only these hosts answer: [{}]. Start the others", fmt::join(round->hosts, ", "));
    }
  }
}

// A round writes nothing while any guest is pending, so the last says all that was done.
Result<api::RebuildView> rebuild_all(const client::Cluster& cluster,
                                     const api::RebuildRequest& request) {
  for (;; std::this_thread::sleep_for(kPollPeriod)) {
    Result<api::RebuildView> round = insist(cluster, request);
    TERCET_TRY(round);
    if (std::ranges::count(round->guests, "pending", &api::RebuiltGuestView::outcome) == 0) {
      return round;
    }
  }
}

// Returns those that still wait.
Result<std::vector<api::GuestView>> await_recoveries(const client::Cluster& cluster,
                                                     const api::RebuildView& report) {
  size_t fewest = report.guests.size();
  for (RealTime progress = real_now();; std::this_thread::sleep_for(kPollPeriod)) {
    Result<api::ClusterView> status = cluster.status();
    TERCET_TRY(status);
    std::erase_if(status->guests, [&](const api::GuestView& guest) {
      return guest.state != "recovering" ||
             std::ranges::count(report.guests, guest.id, &api::RebuiltGuestView::id) == 0;
    });
    if (status->guests.size() < fewest) progress = real_now();
    fewest = std::min(fewest, status->guests.size());
    if (fewest == 0 || real_now() - progress > kPatience) return status->guests;
  }
}

Result<> check_recovered(const client::Cluster& cluster, const api::RebuildView& report) {
  const auto waiting = await_recoveries(cluster, report);
  TERCET_TRY(waiting);
  if (!waiting->empty()) {
    return fail("{} is back in etcd, but does not serve yet: {}. See `tercet status`",
                waiting->front().name, waiting->front().reason);
  }
  return {};
}

void print_report(const api::RebuildView& report) {
  fmt::print("{} answered: {}\n", counted(report.hosts.size(), "host", "hosts"),
             fmt::join(report.hosts, ", "));
  if (report.guests.empty()) fmt::print("They keep no guest that etcd does not list.\n");
  std::set<std::string> tenants;
  for (const api::RebuiltGuestView& guest : report.guests) {
    fmt::print("{} (id {}): ", guest.name, guest.id);
    if (guest.outcome == "refused") {
      fmt::print("refused: {}.\n", guest.reason);
      continue;
    }
    fmt::print("{} on {}, {}.\n", guest.outcome == "rebuilt" ? "rebuilt" : "would be rebuilt",
               fmt::join(guest.seats, ", "),
               guest.forced ? "by force: acknowledged inputs may be missing"
                            : "with every acknowledged input");
    if (!guest.reason.empty()) fmt::print("  Note: {}.\n", guest.reason);
    if (!guest.tenant.empty()) tenants.insert(guest.tenant);
  }
  if (tenants.empty()) return;
  fmt::print(
      "Tenants' tokens and quotas come back from the archivers. If there are none, or their disks "
      "were lost too, run `tercet token` for {}.\n",
      fmt::join(tenants, ", "));
}

Result<> rebuild(const client::Cluster& cluster, const RebuildArguments& options,
                 const std::function<Result<>()>& restart) {
  // So that a wrong address or token is told at once.
  TERCET_TRY(cluster.leader_for_operator());
  Result<api::RebuildView> report = gather_nodes(cluster, options, restart);
  if (report && !options.request.dry_run) report = rebuild_all(cluster, options.request);
  if (!report) return fail("{}. It is safe to repeat this command", report.error().message);
  options.json ? print_json(*report) : print_report(*report);
  std::fflush(stdout);

  for (const api::RebuiltGuestView& guest : report->guests) {
    if (!guest.forced || guest.outcome != "rebuilt") continue;
    const Result<std::string> outcome = finish_forced_recovery(cluster, guest.name);
    TERCET_TRY(outcome);
    fmt::print(options.json ? stderr : stdout, "{}\n", *outcome);
  }
  TERCET_TRY(check_recovered(cluster, *report));
  const size_t refused =
      std::ranges::count(report->guests, "refused", &api::RebuiltGuestView::outcome);
  if (refused == 0) return {};
  return fail("{} refused, and kept on the disks. It is safe to repeat this command",
              counted(refused, "guest was", "guests were"));
}

Result<> repair_record(const client::Cluster& cluster, const RebuildArguments& options) {
  const std::string& name = options.request.guest;
  const Result<api::RebuildView> report = cluster.call(api::verbs::kRebuild, {}, options.request);
  TERCET_TRY(report);
  if (options.json) {
    print_json(*report);
  } else if (report->guests.empty()) {
    fmt::print("The record of {} is sound, so nothing was done.\n", name);
  } else {
    fmt::print("{} {} rebuilt on {}, with every acknowledged input.\n", name,
               options.request.dry_run ? "would be" : "is",
               fmt::join(report->guests.front().seats, ", "));
  }
  return check_recovered(cluster, *report);
}

// Its hosts would exit until the leader has been told to let them in, so they start last.
Result<> rebuild_local(RebuildArguments options) {
  const auto local = launch::LocalCluster::find(options.folder);
  TERCET_TRY(local);
  TERCET_TRY(local->start_all_but({"host"}));
  const Result<client::Cluster> cluster = client::Cluster::open(local->cluster_file());
  TERCET_TRY(cluster);
  const std::vector<std::string>& lost = options.request.lost;
  options.hosts = std::ranges::count_if(local->layout().all("host"), [&](const auto& place) {
    return std::ranges::count(lost, place.id()) == 0;
  });
  options.wait = 0s;
  return rebuild(*cluster, options, [&] { return local->start_all_but(lost).map([](auto) {}); });
}

}  // namespace

void add_rebuild(Command root) {
  Command command = root.subcommand(
      "rebuild", "Bring the guests back from the hosts' disks, when etcd is lost for good");
  auto& options = command.keep<RebuildArguments>();
  command.option("NAME", &options.request.guest,
                 "Only repair the damaged record of this quarantined guest");
  command.option("--lost", &options.request.lost, "A host whose disk is gone for good")
      .value_name("HOST")
      .comma_separated();
  command
      .option("--force", &options.force,
              "Rebuild this guest although it may be stopped, or lack acknowledged inputs")
      .value_name("ID")
      .comma_separated();
  command.flag("--dry-run", options.request.dry_run,
               "Let the hosts in, and say what would be done");
  command.option("--hosts", &options.hosts, "Wait until at least so many hosts answer")
      .between(1, 100000);
  command.option("--wait", &options.wait, "Go on once no further host has joined for this long");
  command.option("--dir", &options.folder, "First start what is not running of this local cluster")
      .value_name("DIR");
  add_json_flag(command, options.json);

  command.action([&options, open = add_cluster_option(command)]() -> Result<> {
    for (const std::string& id : options.force) {
      if (absl::SimpleAtoi(id, &options.request.force.emplace_back())) continue;
      return fail("--force takes a guest's id, a number: see `tercet rebuild --dry-run`");
    }
    const bool is_repair = !options.request.guest.empty();
    if (is_repair &&
        !(options.folder.empty() && options.force.empty() && options.request.lost.empty())) {
      return fail(
          "--dir, --force and --lost are for a lost etcd: leave them out, or the guest's name");
    }
    if (!options.folder.empty()) return rebuild_local(options);
    const Result<client::Cluster> cluster = open();
    TERCET_TRY(cluster);
    if (is_repair) return repair_record(*cluster, options);
    return rebuild(*cluster, options, [] { return Result<>(); });
  });
}

}  // namespace tercet::cli
