#include "lab/bench/bench.h"

#include "common/base/files.h"
#include "common/base/json.h"
#include "lab/cli/commands.h"
#include "lab/cli/measuring.h"
#include "lab/load/waiting.h"
#include "platform/http/http2_pool.h"
#include "tools/command/lab_commands.h"

namespace tercet::cli {
namespace {

struct BenchArguments {
  bench::Plan plan;
  std::string spread = "zipf";
  std::string bodies = "wide";
  std::string headers = "few";
  std::string guests_dir;
  std::string reply_times;
  double start_at = 0;
  uint64_t connections = 1024;
  uint64_t pipeline = 1;
  uint32_t guests = 0;
  bool http2 = false;
  bool with_token = false;
  bool passed_on = false;
  bool unmetered = false;
  bool audit = false;
  bool quiet = false;
  bool json = false;
  std::vector<std::string> etcd;
  std::vector<std::string> merge;
};

bench::Plan complete_plan(const BenchArguments& arguments) {
  bench::Plan plan = arguments.plan;
  if (arguments.guests > 0) plan.guests = arguments.guests;
  if (plan.seed == 0) plan.seed = load::Random::fresh_seed() >> 16;
  if (plan.deployment.name.empty()) {
    plan.deployment.name = fmt::format("bench-{:06x}", load::Random::fresh_seed() >> 40);
  }
  plan.skew = arguments.spread == "zipf" ? 1 : 0;
  plan.bodies = arguments.bodies == "wide"    ? bench::BodyProfile::kWide
                : arguments.bodies == "large" ? bench::BodyProfile::kLarge
                : arguments.bodies == "bare"  ? bench::BodyProfile::kBare
                                              : bench::BodyProfile::kFixed;
  plan.payments.ordinary_headers = arguments.headers == "ordinary";
  if (arguments.with_token) {
    std::string& token = plan.payments.caller.bearer;
    if (token.empty()) {
      token =
          fmt::format("sk_{:016x}{:016x}", load::Random::fresh_seed(), load::Random::fresh_seed());
    }
    plan.deployment.caller_token = token;
  }
  plan.metered = !arguments.unmetered;
  plan.payments.caller.http.connections = arguments.connections;
  plan.payments.caller.http.pipeline = arguments.pipeline;
  if (arguments.http2) plan.payments.caller.http.protocol = &http::kHttp2;
  plan.payments.caller.goes_direct = !arguments.passed_on;
  if (arguments.start_at > 0) plan.start_at = WallTime(Duration(int64_t(arguments.start_at * 1e9)));
  if (!arguments.quiet) plan.on_progress = show_progress;
  return plan;
}

Result<> show(Result<bench::Observations> observed, const std::optional<audit::AuditReport>& audit,
              bool json) {
  TERCET_TRY(observed);
  const bench::Summary summary(std::move(*observed));
  if (json) {
    json::Value value = json::to_value(summary);
    if (audit) std::get<json::Object>(value.held).emplace_back("audit", json::to_value(*audit));
    fmt::print("{}\n", json::print(value));
  } else {
    fmt::print("{}{}", summary.describe(), audit ? "\n" + audit::describe(*audit) : "");
  }
  if (!summary.correct) {
    const auto& failures = summary.observed.figures.failures;
    return fail("the run failed: {}", failures.empty() ? "no reply came" : failures.front());
  }
  return audit ? verdict_on(*audit) : Result<>{};
}

Result<bench::Observations> merge_files(const std::vector<std::string>& files) {
  std::vector<bench::Observations> runs;
  for (const std::string& file : files) {
    auto summary = read_file(file).and_then(json::parse<bench::Summary>);
    if (!summary || summary->observed.seeds.empty()) {
      return fail("{} does not hold what `tercet bench --json` prints", file);
    }
    runs.push_back(std::move(summary->observed));
  }
  return bench::merge(runs);
}

// Two guests may share one host at most, so a small cluster has room for few.
Result<> fit_to(const client::Cluster& cluster, bench::Plan& plan) {
  return cluster.status().map([&](const api::ClusterView& status) {
    const auto hosts = std::ranges::count(status.hosts, "up", &api::HostView::state);
    if (hosts < 7) plan.guests = hosts < 5 ? 1 : 2;
  });
}

Result<bench::Observations> run_with_reply_times(const client::Cluster& cluster, bench::Plan plan,
                                                 const std::string& file) {
  if (file.empty()) return bench::run(cluster, plan);
  std::string lines = "guest,due,latency_ms\n";
  TERCET_TRY(write_private_file(file, lines));  // A bad path must not cost a whole run.
  plan.on_reply_times = [&lines](const std::string& more) { lines += more; };
  auto observed = bench::run(cluster, plan);
  TERCET_TRY(write_private_file(file, lines));
  return observed;
}

Result<> run_on(const client::Cluster& cluster, const BenchArguments& arguments) {
  bench::Plan plan = complete_plan(arguments);
  if (arguments.guests == 0 && plan.existing.empty() && plan.placements.empty()) {
    TERCET_TRY(fit_to(cluster, plan));
  }
  plan.payments.caller.http.tls = cluster.tls();
  if (plan.existing.empty()) {
    const Result<Bytes> wasm = example_guest("payments", arguments.guests_dir);
    TERCET_TRY(wasm);
    plan.wasm = *wasm;
  }
  const auto run = [&] { return run_with_reply_times(cluster, plan, arguments.reply_times); };
  if (!arguments.audit) return show(run(), std::nullopt, arguments.json);

  TERCET_TRY(cluster.set_recording(true));
  auto observed = run();
  stop_recording(cluster);
  TERCET_TRY(observed);
  const Result<audit::AuditReport> report = audit_cluster(cluster, {}, "");
  TERCET_TRY(report);
  return show(std::move(observed), *report, arguments.json);
}

void add_guest_options(Command command, BenchArguments& arguments) {
  bench::Plan& plan = arguments.plan;
  command.option("--guests", &arguments.guests, "How many to deploy: 4, or fewer on a few hosts")
      .between(1, 1e6)
      .hide_default();
  command.option("--use", &plan.existing, "Load these guests instead. Nobody else may call them")
      .comma_separated();
  command.option("--name", &plan.deployment.name, "Call the guests NAME-1, NAME-2, ...");
  command.option("--on", &plan.placements,
                 "HOST,HOST,HOST[@GATEWAY] of the next guest, the busiest first");
  command.option("--guests-per-tenant", &plan.guests_per_tenant,
                 "0 leaves them all the operator's");
  command.flag("--with-token", arguments.with_token,
               "Give the guests a callers' token, and send it: that of --bearer, or a fresh one");
  command.option("--gateway", &plan.deployment.gateway, "Put all the guests on this gateway");
  command.option("--env", &plan.deployment.env, "K=V for the guests, such as STATE_MIB=64");
  add_timing_options(command, plan.deployment);
  add_limit_options(command, plan.deployment);
  command.option("--guests-dir", &arguments.guests_dir, "Where payments.wasm is").value_name("DIR");
  command.flag("--listen", plan.deployment.listen, "It is an ordinary server, as in Go");
  command
      .option("--module-kib", &plan.padding_kib, "Make each guest's module its own, by this much")
      .between(0, 1 << 16);
  command.option("--deployers", &plan.deployers, "How many to start or stop at once")
      .between(1, 256);
  command.flag("--keep", plan.keep, "Leave the guests running");
}

void add_load_options(Command command, BenchArguments& arguments) {
  bench::Plan& plan = arguments.plan;
  load::GuestClient::Options& caller = plan.payments.caller;
  command.option("--rate", &plan.rate, "Requests per second, of all guests").between(0.01, 1e8);
  command.option("--duration", &plan.duration, "How long to measure");
  command.option("--warmup", &plan.warmup, "How long to load and check before that");
  command.option("--spread", &arguments.spread, "How the guests share the rate")
      .one_of({"zipf", "even"});
  command.option("--guest-cap", &plan.guest_cap, "The highest rate of one guest, if --rate allows");
  command.flag("--bursts", plan.bursts, "Send at 8 times a guest's rate for 4% of the time");
  command.option("--sale-length", &plan.sale_length,
                 "Every guest jumps to --guest-cap for so long");
  command.option("--sale-at", &plan.sale_at, "That begins so long after the warm-up");
  command.option("--churn", &plan.churn, "Stop this many guests a minute, and start as many")
      .between(0, 1e5);
  command
      .option("--bodies", &arguments.bodies,
              "200 bytes to 48 KiB, about 500 bytes, 2 to 8 KiB, or about 60 bytes")
      .one_of({"wide", "500", "large", "bare"});
  command
      .option(
          "--headers", &arguments.headers,
          "Only a key and the body's type, or also five lines as a merchant's server sends them")
      .one_of({"few", "ordinary"});
  command.flag("--random-keys", plan.payments.random_keys,
               "Send UUIDv4s as idempotency keys, and not UUIDv7s");
  command.option("--work", &plan.payments.work,
                 "Make each request compute for about this many instructions");
  command.option("--duplicates", &plan.payments.duplicates, "The share of requests sent twice")
      .between(0, 1);
  command.option("--async", &plan.payments.asynchronous, "The share sent with respond-async")
      .between(0, 1);
  command.flag("--overload", caller.accept_refusal, "Count a 429 or 503, and do not try again");
  command.option("--try-timeout", &caller.try_timeout, "Send a request again after this long");
  command.option("--slow-try-timeout", &caller.slow_try_timeout,
                 "Or after this long, once no first try has been answered in time for 10s");
  command.option("--bearer", &caller.bearer, "Send this token with every request to a guest");
  command.option("--patience", &caller.patience, "Count a request as lost after this long");
  command.option("--longest-backoff", &caller.longest_backoff,
                 "The wait between tries doubles from 10ms up to this, or to 2560ms");
  command.option("--most-unanswered", &plan.most_unanswered,
                 "By one guest; a request beyond that counts as refused");
  command.flag("--cold", plan.cold, "Open no connection before it is needed");
  command.option("--connections", &arguments.connections, "To each guest, at most").between(1, 1e5);
  command.option("--connections-for", &plan.connections_for,
                 "And no more than its requests of this long");
  command.option("--pipeline", &arguments.pipeline, "Requests per connection once all are busy")
      .between(1, 128);
  command
      .option("--new-connections", &caller.new_connections,
              "The share of requests that open a connection, and close it")
      .between(0, 1);
  command.flag("--http2", arguments.http2, "Speak HTTP/2, so that requests share connections");
  command.flag("--passed-on", arguments.passed_on,
               "Call each guest at a gateway that is not its own");
  command.option("--gather", &plan.gather,
                 "Send only so often, all that is due together, to save the generator's CPU");
  command.option("--threads", &plan.threads, "Of the generator; 0 to suit the rate");
  command.option("--seed", &plan.seed, "0 for a fresh one");
}

}  // namespace

void add_bench(Command root) {
  Command command = kBenchCommand.add_to(root);
  auto& arguments = command.keep<BenchArguments>();
  add_guest_options(command, arguments);
  add_load_options(command, arguments);
  command.flag("--audit", arguments.audit, "Record the run, which costs CPU, and audit it");
  command.option("--start-at", &arguments.start_at, "Start at this Unix time, with other machines");
  command.option("--start-file", &arguments.plan.start_file,
                 "Or deploy, and wait for a line with that time in this file");
  command.flag("--unmetered", arguments.unmetered, "Do not ask the nodes what they spent");
  command.option("--merge", &arguments.merge, "Only add up these --json reports").comma_separated();
  command.option("--etcd", &arguments.etcd, "Write the load to the etcd members at these URLs")
      .comma_separated();
  command.option("--reply-times", &arguments.reply_times, "Write each reply's latency, as CSV")
      .value_name("FILE");
  command.flag("--quiet", arguments.quiet, "Show no progress");
  add_json_flag(command, arguments.json);

  const auto open = add_cluster_option(command);
  command.action([&arguments, open]() -> Result<> {
    if (!arguments.merge.empty()) return show(merge_files(arguments.merge), {}, arguments.json);
    load::catch_signals();
    if (!arguments.etcd.empty()) {
      return show(bench::run_on_etcd(arguments.etcd, complete_plan(arguments)), {}, arguments.json);
    }
    return open().and_then([&](const auto& cluster) { return run_on(cluster, arguments); });
  });
}

}  // namespace tercet::cli
