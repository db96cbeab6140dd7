#include "base/files.h"
#include "cli/commands.h"
#include "cli/common.h"

namespace tercet::cli {
namespace {

struct Options {
  api::Deployment deployment;
  std::string file;
  bool json = false;
};

Result<> deploy(const client::Cluster& cluster, const Options& options) {
  const Result<Bytes> wasm = read_file(options.file);
  TERCET_TRY(wasm);
  const Result<api::GuestStatus> guest = cluster.deploy(options.deployment, *wasm);
  TERCET_TRY(guest);
  if (guest->state == "halted") {
    return fail("{0} halted at once: {1}. See `tercet logs {0}`, then `tercet stop {0}`",
                guest->name, guest->reason);
  }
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
  auto& options = command.keep<Options>();
  api::Deployment& guest = options.deployment;
  command.option("NAME", &guest.name, "It is called at /g/NAME/").required();
  command.option("FILE", &options.file, "Its WebAssembly module").required();
  command.option("--env", &guest.env, "An environment variable").value_name("K=V");
  add_limit_options(command, guest);
  command.option("--allow-call", &guest.allowed_calls, "An origin that it may call")
      .value_name("ORIGIN");
  command.option("--caller-token", &guest.caller_token, "A bearer token that callers must show")
      .from_environment("TERCET_CALLER_TOKEN");
  add_credential_options(command, guest.credential_headers, guest.ignored_headers);
  add_json_flag(command, options.json);

  Command privileged = command.group("For the operator");
  privileged.option("--tenant", &guest.tenant, "Whose it is");
  privileged.option("--on", &guest.on, "Its hosts, if the placement rule allows them")
      .comma_separated()
      .value_name("HOST,HOST,HOST");
  privileged.option("--gateway", &guest.gateway, "Its gateway, whenever that one is up");
  add_timing_options(command.group("Timing (tenants may choose only --release)"), guest);
  cluster_action(command, [&](const client::Cluster& cluster) { return deploy(cluster, options); });
}

}  // namespace tercet::cli
