#include <csignal>
#include <filesystem>

#include "cluster/api/backup_file.h"
#include "common/base/files.h"
#include "common/exchange/large_body.h"
#include "controller/main/admission.h"
#include "controller/main/module_check.h"
#include "controller/main/partner_admission.h"
#include "platform/http/idempotent_origin.h"
#include "tools/command/common.h"
#include "tools/solo/solo_guest.h"
#include "tools/tenant/backup_password.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/manifest.h"
#include "tools/tenant/partner_options.h"
#include "tools/tenant/secrets.h"

namespace tercet::cli {
namespace {

struct RunArguments {
  std::string file;
  GuestManifest manifest;
  BackupPassword password;
  SecretFiles secrets;
  PartnerOptions partners;
  uint32_t port = 8080;
  GuestSpec spec{.format = Format{known_formats().newest}};
  bool profile = false;
  bool json = false;
};

// Its calls go only where the command allows, lest a trial reach the real ledger's partners.
Result<GuestSpec> spec_from(const api::BackupFile& backup, const GuestSpec& chosen) {
  Result<GuestSpec> spec = controller::make_spec(backup.settings, {});
  TERCET_TRY(spec);
  spec->format = chosen.format;
  spec->id = chosen.id;
  spec->name = chosen.name;
  spec->seed = chosen.seed;
  spec->born = chosen.born;
  spec->allowed_calls = chosen.allowed_calls;
  spec->idempotent_origins = chosen.idempotent_origins;
  spec->calls = chosen.calls;
  spec->secrets = chosen.secrets;
  spec->caller_token_hash.clear();
  spec->host_name.clear();
  return spec;
}

Result<std::unique_ptr<replica::Replica>> start_replica(ByteView wasm, GuestSpec spec,
                                                        ByteView origin) {
  const auto checked = controller::check_module(wasm, spec, origin);
  if (!checked) return fail("{}", checked.error().message);
  spec.program_size = checked->program_size;
  return replica::load_program(wasm).and_then(
      [&](const auto& program) { return replica::Replica::start(program, spec, origin); });
}

// A backup brings its own settings.
Result<std::unique_ptr<replica::Replica>> start_replica(const std::string& path,
                                                        BackupPassword password, GuestSpec& spec) {
  TERCET_TRY(http::check_idempotent_origins(spec.idempotent_origins.value, spec.allowed_calls));
  TERCET_TRY(password.read());
  const Result<Bytes> file =
      read_file(path).and_then(std::bind_front(&BackupPassword::decrypt, &password));
  TERCET_TRY(file);
  if (!api::BackupFile::is_one(*file)) return start_replica(*file, spec, {});
  const Result<api::BackupFile> backup = api::BackupFile::parse(*file);
  if (!backup) return fail("cannot run {}: {}", path, harmless(backup.error().message));
  Result<GuestSpec> restored = spec_from(*backup, spec);
  TERCET_TRY(restored);
  spec = std::move(*restored);
  return start_replica(backup->wasm, spec, backup->state);
}

void print_now(ByteView text) {
  fmt::print("{}", text);
  std::fflush(stdout);
}

void print_profile(const solo::Profile& profile) {
  constexpr size_t kMostRows = 30;
  if (profile.requests == 0) {
    fmt::print("\n{} instructions, and no request.\n", profile.instructions);
  } else {
    fmt::print("\n{} instructions to start, and then {} for each of {}.\n",
               profile.instructions_before, profile.instructions / profile.requests,
               counted(profile.requests, "request", "requests"));
  }
  const auto share = [&](uint64_t part) {
    return fmt::format("{:5.1f}%", 100.0 * part / profile.instructions);
  };
  Table table{{"   OWN", " TOTAL", "FUNCTION"}};
  for (const auto& function :
       std::span(profile.functions).first(std::min(kMostRows, profile.functions.size()))) {
    table.push_back({share(function.own), share(function.total), function.name});
  }
  print_table(table);
}

Result<> run(RunArguments options) {
  TERCET_TRY(options.secrets.read_env(options.spec.env, options.manifest.variables()));
  api::PartnerChanges partners;
  TERCET_TRY(options.partners.read(partners));
  TERCET_TRY(controller::change_partners(partners, options.spec));
  net::EventLoop loop;
  GuestSpec& spec = options.spec;
  if (spec.name.empty()) spec.name = std::filesystem::path(options.file).stem();
  if (spec.seed.empty()) spec.seed = to_hex(loop.random_bytes(32));
  spec.born = loop.wall_time();
  // Outbound calls' keys are made from this, and must not repeat those of an earlier run.
  spec.id = {static_cast<uint64_t>(spec.born.time_since_epoch().count())};
  auto replica = start_replica(options.file, options.password, spec);
  TERCET_TRY(replica);

  std::unique_ptr<solo::SoloGuest> guest;
  const auto server = http::Server::listen(loop, fmt::format("127.0.0.1:{}", options.port),
                                           {.limits = {.body = kMaxLargeBody}},
                                           [&](const Request& request, http::Responder responder) {
                                             guest->handle(request, std::move(responder));
                                           });
  if (!server) return fail("{}. Choose another port with --port.", server.error().message);

  Result<> outcome;
  const auto on_halt = [&](ByteView reason) {
    if (reason != kCleanExit) outcome = fail("the guest {}", reason);
    (*server)->drain([&] { loop.stop(); });
  };
  guest = std::make_unique<solo::SoloGuest>(loop, spec, std::move(*replica),
                                            solo::SoloGuest::Observer{print_now, on_halt});
  loop.on_signals({SIGINT, SIGTERM}, [&] { loop.stop(); });
  print_now(fmt::format("Serving at http://{}/g/{}\n", (*server)->address(), spec.name));
  const solo::Profiler* profiler = options.profile ? &guest->start_profiling() : nullptr;
  loop.run();
  if (profiler) options.json ? print_json(profiler->profile()) : print_profile(profiler->profile());
  return outcome;
}

}  // namespace

void add_run(Command root) {
  Command command = root.subcommand("run", "Serve one guest with no cluster, for development");
  auto& options = command.keep<RunArguments>();
  GuestSpec& spec = options.spec;
  command.option("FILE", &options.file,
                 "The guest's WebAssembly file, or a backup with its own settings");
  options.password.add_option(command);
  command.option("--port", &options.port, "On loopback. 0 picks a free one").between(0, 65535);
  command.option("--name", &spec.name, "The name in its URL, if not the file's");
  options.manifest.add_option(command, {"FILE"});
  command.option("--env", &spec.env, "An environment variable").value_name("KEY=VALUE");
  options.secrets.add_env_option(command);
  command.option("--mips", &spec.mips, "Million instructions per virtual second");
  command.option("--memory-mib", &spec.memory_mib, "The most memory that it may have");
  command.option("--data-mib", &spec.data_mib, "The most that its files may take");
  command.option("--data-path", &spec.data_path, "Where it finds its files");
  command.option("--key-limit", &spec.key_limit, "How many idempotency keys keep their replies");
  command.option("--key-history", &spec.key_history,
                 "Room reserved for older keys. From the default up, it grows to 100 million");
  command.option("--key-lifetime", &spec.key_lifetime, "For how long keys are remembered");
  command.option("--idempotent-origin", &spec.idempotent_origins.value, "As for `tercet deploy`")
      .value_name("ORIGIN[=HEADER]");
  KeyHeaders& headers = spec.key_headers.value.emplace();
  add_credential_options(command, headers.compared, headers.ignored, headers.scope);
  command.option("--allow-call", &spec.allowed_calls, "Where it may send requests")
      .value_name("ORIGIN");
  command.flag("--listen", spec.listen, "As for `tercet deploy`");
  command.flag("--restart-on-crash", spec.restart_on_crash, "As for `tercet deploy`");
  command.option("--seed", &spec.seed, "Makes its randomness the same in every run");
  command.flag("--profile", options.profile, "When it ends, say which functions used its clock");
  command.flag("--json", options.json, "Give that profile in JSON, with every function");
  options.partners.add_to(command);
  command.action([&] { return options.manifest.apply().and_then([&] { return run(options); }); });
}

}  // namespace tercet::cli
