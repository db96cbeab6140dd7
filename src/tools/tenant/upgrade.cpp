#include "cluster/api/names.h"
#include "cluster/records/token_not_in_force.h"
#include "common/base/files.h"
#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/manifest.h"
#include "tools/tenant/partner_options.h"
#include "tools/tenant/secrets.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

struct UpgradeArguments {
  std::string name;
  std::string file;
  GuestManifest manifest;
  SecretFiles secrets;
  PartnerOptions partners;
  api::UpgradeRequest request;
  std::optional<double> time_limit_ms;
  std::optional<double> key_lifetime_ms;
  std::vector<std::string> allowed_calls;
  bool no_calls = false;
  std::vector<std::string> idempotent_origins;
  bool no_idempotent_origins = false;
  std::string caller_token;
  bool has_token_on_command_line = false;
  bool no_caller_token = false;
  KeyHeaders headers;
  bool no_credential_headers = false;
  bool no_ignored_headers = false;
  bool no_key_scope = false;
  bool restart_on_crash = false;
  bool hold_on_crash = false;
  bool listen = false;
  bool no_listen = false;
  bool json = false;
};

Result<api::UpgradeRequest> request_of(UpgradeArguments options) {
  TERCET_TRY(options.secrets.read_env(options.request.env, options.manifest.variables()));
  TERCET_TRY(options.secrets.read_caller_token(options.caller_token));
  api::UpgradeRequest request = options.request;
  bool has_conflict = false;
  const auto list = [&](const std::vector<std::string>& given, bool is_emptied) {
    has_conflict |= is_emptied && !given.empty();
    return is_emptied || !given.empty() ? std::optional(given) : std::nullopt;
  };
  request.allowed_calls = list(options.allowed_calls, options.no_calls);
  request.idempotent_origins = list(options.idempotent_origins, options.no_idempotent_origins);
  request.credential_headers = list(options.headers.compared, options.no_credential_headers);
  request.ignored_headers = list(options.headers.ignored, options.no_ignored_headers);
  request.key_scope = list(options.headers.scope, options.no_key_scope);
  if (has_conflict || (options.no_caller_token && !options.caller_token.empty()) ||
      (options.restart_on_crash && options.hold_on_crash) ||
      (options.listen && options.no_listen)) {
    return fail("two of the options say the opposite of each other: see --help");
  }
  TERCET_TRY(options.partners.read(request.partners));
  if (options.time_limit_ms) request.time_limit_s = *options.time_limit_ms / 1000;
  if (options.key_lifetime_ms) request.key_lifetime_s = *options.key_lifetime_ms / 1000;
  if (!options.caller_token.empty()) request.caller_token = options.caller_token;
  request.no_caller_token = options.no_caller_token;
  if (options.restart_on_crash || options.hold_on_crash)
    request.restart_on_crash = options.restart_on_crash;
  if (options.listen || options.no_listen) request.listen = options.listen;
  return request;
}

// Either program may rely on a callers' token. So a new one is set before the upgrade, and the
// guest is opened to all only after it. A manifest or a script names the token in every upgrade,
// which is no wish to end an overlap. Nor does a manifest's token open a guest that was closed.
Result<api::GuestView> upgrade_with_token(const client::Cluster& cluster, const std::string& name,
                                          api::UpgradeRequest request, const Bytes& wasm,
                                          bool keeps_closed) {
  const std::optional<std::string>& token = request.caller_token;
  const bool opens = std::exchange(request.no_caller_token, false);
  const Result<> set =
      token ? cluster.set_caller_token(
                  name, {.token = *token, .keeps_overlap = true, .keeps_closed = keeps_closed})
            : Result<>();
  // The gateway that carries out the upgrade has the token, which was stored before it.
  if (!set && set.error().message.find(tercet::cluster::kTokenIsOnlyStored) == std::string::npos)
    return tl::unexpected(set.error());
  const bool only_opens = opens && wasm.empty() && !request.force && !request.names_a_setting();
  Result<api::GuestView> guest =
      only_opens ? cluster.guest(name) : cluster.upgrade(name, request, wasm);
  if (!guest) {
    if (!token) return fail("{}", harmless(guest.error().message));
    return fail("{}. The callers' token that you gave is {}{}", harmless(guest.error().message),
                set ? "in force all the same" : "stored, but may not be in force yet",
                keeps_closed ? ", unless the guest is closed to callers" : "");
  }
  if (!opens) return guest;
  if (const auto opened = cluster.call(api::verbs::kOpenToCallers, name); !opened) {
    return fail(
        "{} is upgraded, but may still need its token: run `tercet caller-token --open`. {}", name,
        harmless(opened.error().message));
  }
  return guest;
}

Result<> upgrade(const client::Cluster& cluster, const UpgradeArguments& options) {
  Result<api::UpgradeRequest> request = request_of(options);
  TERCET_TRY(request);
  const Result<Bytes> wasm = options.file.empty() ? Bytes() : read_file(options.file);
  TERCET_TRY(wasm);
  if (wasm->empty() && !options.file.empty()) return fail("{} is empty", options.file);
  return for_guest_or_shards(
      cluster, options.name,
      [&](const Target& each) -> Result<> {
        const Result<api::GuestView> guest = upgrade_with_token(cluster, each.name, *request, *wasm,
                                                                !options.has_token_on_command_line);
        TERCET_TRY(guest);
        warn_if_without_standby(*guest, stderr);
        if (options.json) {
          print_json(*guest);
        } else {
          fmt::print("{} is upgraded, and serves revision {} at {}\n", guest->name, guest->revision,
                     guest->url);
        }
        return {};
      },
      ShardsNeeded::kAll);
}

}  // namespace

void add_upgrade(Command root) {
  Command command = root.subcommand(
      "upgrade", "Give a guest new code or settings. It keeps its files, keys and address");
  auto& options = command.keep<UpgradeArguments>();
  api::UpgradeRequest& request = options.request;
  command.option("NAME", &options.name, "The guest");
  command.option("FILE", &options.file, "Its new WebAssembly module, if it is to have one");
  options.manifest.add_option(command, {"NAME"});
  command.option("--env", &request.env, "Adds or changes an environment variable")
      .value_name("K=V");
  options.secrets.add_env_option(command);
  command.option("--unset-env", &request.unset_env, "Removes one, or with * all others")
      .value_name("K");
  command.flag("--force", request.force,
               "Do not let the old program finish or save. What is only in its memory is lost");
  command.flag("--discard-memory", request.discard_memory,
               "Restart it though it has not saved, or has unmarked work left at the time limit");
  command
      .option("--done-at", &request.done_at,
              "What ends a step for a program that does not say: a wait that blocks, even a look "
              "for input, or for a save only an exit")
      .one_of(api::kDoneAt);
  command.option("--time-limit", Command::Milliseconds{&options.time_limit_ms},
                 "To finish, and again to save and start. Usually 5s and 10s");
  add_json_flag(command, options.json);

  Command settings = command.group(
      "Settings, which stay unless given. Only --listen, less memory or less data restart it");
  settings.option("--mips", &request.mips, "Million instructions per virtual second");
  settings.option("--memory-mib", &request.memory_mib, "The most memory that it may have");
  settings.option("--data-mib", &request.data_mib, "The quota of its files");
  settings.option("--rate-limit", &request.rate_limit, "Requests per second; more get 429");
  settings.option("--bandwidth-mib", &request.bandwidth_mib, "MiB per second, each way; more wait");
  settings.option("--key-limit", &request.key_limit,
                  "How many idempotency keys keep their replies");
  settings.option("--key-history", &request.key_history,
                  "Room reserved for older keys. From the default up, it grows to 100 million");
  settings.option("--key-lifetime", Command::Milliseconds{&options.key_lifetime_ms},
                  "For how long keys are remembered");
  settings.option("--allow-call", &options.allowed_calls, "All the origins that it may call")
      .value_name("ORIGIN");
  settings.flag("--no-calls", options.no_calls, "It may call none");
  settings
      .option("--idempotent-origin", &options.idempotent_origins,
              "All those that act once for each key, so that calls may be sent again")
      .value_name("ORIGIN[=HEADER]");
  settings.flag("--no-idempotent-origins", options.no_idempotent_origins, "None does");
  add_credential_options(settings, options.headers.compared, options.headers.ignored,
                         options.headers.scope);
  settings.flag("--no-credential-headers", options.no_credential_headers, "Empties that list");
  settings.flag("--no-ignored-headers", options.no_ignored_headers, "Likewise");
  settings.flag("--no-key-scope", options.no_key_scope, "Fails if it has one, which cannot change");
  options.secrets.add_caller_token_options(
      settings, options.caller_token, "A bearer token that callers must show. It is set first");
  settings.flag("--no-caller-token", options.no_caller_token,
                "Anyone may call it, once the upgrade has succeeded");
  settings.option("--replicas", &options.request.replicas, "As for `tercet deploy`")
      .value_name("3|4");
  settings.flag("--restart-on-crash", options.restart_on_crash, "As for `tercet deploy`");
  settings.flag("--hold-on-crash", options.hold_on_crash, "The opposite, which is the default");
  settings.flag("--listen", options.listen, "As for `tercet deploy`");
  settings.flag("--no-listen", options.no_listen, "It takes its requests with tercet.wait");
  options.partners.add_to(command);
  options.partners.add_unset_options_to(command);

  cluster_action(command, [&, command](const client::Cluster& cluster) {
    options.has_token_on_command_line =
        command.was_given("--caller-token") || command.was_given("--caller-token-file");
    return options.manifest.apply().and_then([&] { return upgrade(cluster, options); });
  });
}

}  // namespace tercet::cli
