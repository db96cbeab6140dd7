#include "common/base/files.h"
#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/manifest.h"
#include "tools/tenant/partner_options.h"
#include "tools/tenant/secrets.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

struct DeployArguments {
  api::DeployRequest deployment;
  std::string file;
  GuestManifest manifest;
  SecretFiles secrets;
  PartnerOptions partners;
  uint32_t shards = 0;
  std::vector<std::string> shard_headers;
  bool json = false;
};

std::string end_of_log(const client::Cluster& cluster, const std::string& name) {
  constexpr size_t kShown = 2000;
  std::string log;
  for (const api::LogEntry& entry :
       cluster.call(api::verbs::kLogs, name).value_or(std::vector<api::LogEntry>{})) {
    log += entry.text;
  }
  if (log.ends_with('\n')) log.pop_back();
  if (log.empty()) return "";
  return ". Its log ends:\n" + harmless(log.substr(log.size() - std::min(log.size(), kShown)));
}

Result<> deploy_service(const client::Cluster& cluster, const DeployArguments& options,
                        ByteView wasm) {
  api::DeployRequest service = options.deployment;
  if (options.shards == 0 || options.shard_headers.empty())
    return fail("--shards and --shard-by go together");
  if (!service.key_scope.empty())
    return fail("leave --key-scope out: --shard-by is the scope of keys");
  if (!service.on.empty()) return fail("leave --on out: each shard needs hosts of its own");
  service.key_scope = options.shard_headers;
  TERCET_TRY(deploy_shards(cluster, service, options.shards, [&](const api::DeployRequest& shard) {
    return cluster.deploy(shard, wasm).and_then([&](const api::GuestView& guest) -> Result<> {
      if (guest.state != "halted") return {};
      return fail("{} did not start: it {}{}", guest.name, guest.reason,
                  end_of_log(cluster, guest.name));
    });
  }));
  const auto shards = shards_of(cluster, service.name);
  TERCET_TRY(shards);
  for (const api::GuestView& shard : *shards) warn_if_without_standby(shard, stderr);
  if (options.json) {
    print_json(*shards);
  } else if (!shards->empty()) {
    const std::string& url = shards->front().url;
    fmt::print("{} is serving at {}, in {}\n", service.name, url.substr(0, url.rfind('.')),
               counted(shards->size(), "shard", "shards"));
  }
  return {};
}

Result<> deploy(const client::Cluster& cluster, DeployArguments options) {
  TERCET_TRY(options.secrets.read_env(options.deployment.env, options.manifest.variables()));
  TERCET_TRY(
      options.secrets.read_caller_token(options.deployment.caller_token, "TERCET_CALLER_TOKEN"));
  TERCET_TRY(options.partners.read(options.deployment.partners));
  const Result<Bytes> wasm = read_file(options.file);
  TERCET_TRY(wasm);
  if (options.shards > 0 || !options.shard_headers.empty())
    return deploy_service(cluster, options, *wasm);
  const Result<api::GuestView> guest = cluster.deploy(options.deployment, *wasm);
  TERCET_TRY(guest);
  if (guest->state == "halted") {
    return fail("{0} did not start: it {1}. Mend it and deploy again, or `tercet stop {0}`{2}",
                guest->name, guest->reason, end_of_log(cluster, guest->name));
  }
  warn_if_without_standby(*guest, stderr);
  if (options.json) {
    print_json(*guest);
  } else {
    fmt::print("{} is serving at {}\n", guest->name, guest->url);
  }
  return {};
}

}  // namespace

void add_deploy(Command root) {
  Command command = root.subcommand("deploy", "Start a guest, and return once it serves");
  auto& options = command.keep<DeployArguments>();
  api::DeployRequest& guest = options.deployment;
  command.option("NAME", &guest.name, "It is called at /g/NAME/");
  command.option("FILE", &options.file, "Its WebAssembly module");
  options.manifest.add_option(command, {"NAME", "FILE"});
  command.option("--env", &guest.env, "An environment variable").value_name("K=V");
  options.secrets.add_env_option(command);
  command.option("--host-name", &guest.host_name, "A host name at which it has the whole path")
      .value_name("NAME");
  command.flag(
      "--listen", guest.listen,
      "It is an ordinary server: give it its requests as HTTP/1.1, on the socket LISTEN_FD");
  command.flag("--machine-code", guest.machine_code,
               fmt::format("Use only hosts that compile it. --mips is then {} by default",
                           kMachineCodeSpeedup * kMipsPerCore));
  command.option("--shards", &options.shards, "Divide it into this many guests, for good")
      .between(1, Shard::kMost)
      .hide_default();
  command.option("--shard-by", &options.shard_headers, "A header whose value chooses the shard")
      .value_name("HEADER");
  add_limit_options(command, guest);
  command
      .option("--allow-call", &guest.allowed_calls,
              "An origin that it may call, a class such as https://*, or a guest of yours as "
              "http://NAME.tercet")
      .value_name("ORIGIN");
  command
      .option("--idempotent-origin", &guest.idempotent_origins,
              "One of those that acts once for each key, so that calls to it may be sent again")
      .value_name("ORIGIN[=HEADER]");
  options.secrets.add_caller_token_options(
      command, guest.caller_token,
      "A bearer token that callers must show. Or set TERCET_CALLER_TOKEN");
  command
      .option("--replicas", &guest.replicas, "With 4, one host's crash or pause costs it no pause")
      .value_name("3|4");
  command.flag(
      "--restart-on-crash", guest.restart_on_crash,
      "After a crash that cannot be undone, start it again on its files, and lose its memory");
  command
      .option("--archive", &guest.archive, "What waits for the archive: calls, or all replies too")
      .value_name("calls|all");
  add_credential_options(command, guest.credential_headers, guest.ignored_headers, guest.key_scope);
  command.option("--retention-hours", &guest.retention_hours,
                 "How far back `tercet restore --until` can go");
  command.flag("--protect", guest.protect, "Have `tercet stop` refuse it");
  add_json_flag(command, options.json);
  options.partners.add_to(command);
  add_operator_options(command, guest);
  cluster_action(command, [&, command](const client::Cluster& cluster) -> Result<> {
    TERCET_TRY(options.manifest.apply());
    if (guest.machine_code && !command.was_given("--mips")) guest.mips *= kMachineCodeSpeedup;
    return deploy(cluster, options);
  });
}

}  // namespace tercet::cli
