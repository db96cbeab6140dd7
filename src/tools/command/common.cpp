#include "tools/command/common.h"

#include <algorithm>

#include "cluster/api/names.h"
#include "platform/os/child_process.h"

namespace tercet::cli {
namespace {

struct Done {
  std::string done;

  TERCET_FIELDS(done)
};

}  // namespace

void add_json_flag(Command command, bool& json) {
  command.flag("--json", json, "Report in JSON, for programs");
}

void print_table(const Table& table) {
  if (table.size() < 2) return;
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t at = 0; at < row.size(); ++at) widths[at] = std::max(widths[at], row[at].size());
  }
  for (const auto& row : table) {
    for (size_t at = 0; at + 1 < row.size(); ++at) fmt::print("{:{}}  ", row[at], widths[at]);
    fmt::print("{}\n", row.back());
  }
  fmt::print("\n");
}

std::string counted(size_t count, std::string_view one, std::string_view many) {
  return fmt::format("{} {}", count, count == 1 ? one : many);
}

void report_done(bool json, const std::string& summary) {
  json ? print_json(Done{summary}) : fmt::print("{}\n", summary);
}

std::function<Result<client::Cluster>()> add_cluster_option(Command command) {
  auto& path = command.keep<std::string>();
  command.option("--cluster", &path, "The cluster's cluster.json")
      .from_environment("TERCET_CLUSTER")
      .value_name("FILE");
  return [&path]() -> Result<client::Cluster> {
    if (!path.empty()) return client::Cluster::open(path);
    return fail(
        "which cluster? Pass --cluster D/cluster.json or set TERCET_CLUSTER; "
        "`tercet up --dir D` starts one");
  };
}

void cluster_action(Command command, std::function<Result<>(const client::Cluster&)> run) {
  command.action(
      [open = add_cluster_option(command), run = std::move(run)] { return open().and_then(run); });
}

void cluster_order(Command command,
                   std::function<Result<std::string>(const client::Cluster&)> run) {
  auto& json = command.keep<bool>();
  add_json_flag(command, json);
  cluster_action(command, [&json, run = std::move(run)](const client::Cluster& cluster) {
    return run(cluster).map([&](const std::string& summary) { report_done(json, summary); });
  });
}

void add_timing_options(Command command, api::DeployRequest& guest) {
  command.option("--timing", &guest.timing, "paper and none leak: they are for measurement")
      .one_of(api::kTimingRules);
  command.option("--release", &guest.release, "When a voted output leaves")
      .one_of({api::kReleaseRules[0], api::kReleaseRules[1], api::kOldNameOfAtOnce});
  add_pacing_options(command, guest);
}

void add_operator_options(Command command, api::DeployRequest& guest) {
  Command privileged = command.group("For the operator");
  privileged.option("--tenant", &guest.tenant, "Whose it is");
  privileged.option("--on", &guest.on, "Its hosts, if the placement rule allows them")
      .comma_separated()
      .value_name("HOST,HOST,HOST");
  privileged.option("--gateway", &guest.gateway, "Its gateway, whenever that one is up");
  add_timing_options(command.group("Timing, for the operator"), guest);
}

void add_pacing_options(Command command, api::Pacing& pacing) {
  const auto add = [&](const char* name, std::optional<double>& milliseconds, Duration usual,
                       const char* help) {
    command.option(name, Command::Milliseconds{&milliseconds},
                   fmt::format("{}: the cluster's, or else {}ms", help, to_milliseconds(usual)));
  };
  const Timing usual;
  add("--tick", pacing.tick_ms, usual.tick, "How often inputs are sealed");
  add("--delay", pacing.delay_ms, usual.delay, "From a batch's sealing to its anchor");
  add("--grace", pacing.grace_ms, usual.grace,
      "How late a seat may log and still propose the anchor. The schedule adds 2 s");
  add("--deadline", pacing.deadline_ms, usual.deadline,
      "From a step to the release of its outputs");
  command.option(
      "--slip-burst", &pacing.slip_burst,
      fmt::format(
          "How many slips a guest may owe and still let go of a rung: the cluster's, or else {}",
          usual.slip_burst));
  add("--slip-refill", pacing.slip_refill_ms, usual.slip_refill,
      "How long a slip takes to pay off");
}

void add_credential_options(Command command, std::vector<std::string>& credential_headers,
                            std::vector<std::string>& ignored_headers,
                            std::vector<std::string>& key_scope) {
  command
      .option("--credential-header", &credential_headers,
              "A header that usually may change on a retry, but here must not")
      .value_name("NAME");
  command.option("--ignore-header", &ignored_headers, "A further header that may change on a retry")
      .value_name("NAME");
  command
      .option("--key-scope", &key_scope,
              "A header, such as a merchant's id, each value of which has its own idempotency keys")
      .value_name("NAME");
}

void add_limit_options(Command command, api::DeployRequest& guest) {
  command.option("--mips", &guest.mips, "Million instructions per virtual second");
  command.option("--memory-mib", &guest.memory_mib, "The most memory that a guest may have");
  command.option("--data-mib", &guest.data_mib, "The most that its files may take");
  command.option("--data-path", &guest.data_path, "Where it finds its files");
  command.option("--rate-limit", &guest.rate_limit, "Requests per second; more get 429");
  command.option("--bandwidth-mib", &guest.bandwidth_mib, "MiB per second, each way; more wait");
  command.option("--key-limit", &guest.key_limit, "How many idempotency keys keep their replies");
  command.option("--key-history", &guest.key_history,
                 "Room reserved for older keys. From the default up, it grows to 100 million");
  command.option("--key-lifetime", Command::Units{&guest.key_lifetime_s, 1s},
                 "For how long keys are remembered");
}

void warn_if_without_standby(const api::GuestView& guest, std::FILE* to) {
  if (guest.standby_state != "no-host") return;
  fmt::print(to,
             "Warning: {} needs four replicas, and no host can take the fourth, so a host's "
             "failure may pause "
             "it for over 2 s. Add a host, on a fourth machine if its seats are on three.\n",
             guest.name);
}

std::optional<std::filesystem::path> find_example_guest(const std::string& file) {
  std::error_code ignored;
  const auto home = std::filesystem::read_symlink(net::kThisProgram, ignored).parent_path();
  for (const char* place : {"guests", "../share/tercet/guests"}) {
    auto path = (home / place / file).lexically_normal();
    if (std::filesystem::exists(path, ignored)) return path;
  }
  return std::nullopt;
}

std::string harmless(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char byte) { return std::iscntrl(byte) && byte != '\n' && byte != '\t'; },
      '?');
  return text;
}

}  // namespace tercet::cli
