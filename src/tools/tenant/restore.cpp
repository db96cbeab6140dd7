#include "cluster/api/backup_file.h"
#include "cluster/api/restore_text.h"
#include "common/base/files.h"
#include "common/base/format_rules.h"
#include "guest/replica/state_export.h"
#include "tools/command/common.h"
#include "tools/tenant/backup_password.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/partner_options.h"
#include "tools/tenant/restore_archive.h"
#include "tools/tenant/review.h"
#include "tools/tenant/secrets.h"
#include "tools/tenant/used_backups.h"

namespace tercet::cli {
namespace {

struct RestoreArguments {
  api::DeployRequest chosen;
  // Empty to keep the backup's.
  std::optional<uint32_t> mips;
  std::optional<uint32_t> memory_mib;
  std::optional<uint32_t> data_mib;
  std::string archive;
  std::optional<uint32_t> retention_hours;
  std::string file;
  BackupPassword password;
  SecretFiles secrets;
  PartnerOptions partners;
  bool interpreted = false;
  bool from_archive = false;
  bool site = false;
  std::string until;
  api::ArchiveRestoreRequest archived;
  bool json = false;
};

// The file has no say in where the guest runs, or in its timing.
api::DeployRequest settings_for(const RestoreArguments& options, api::DeployRequest settings) {
  const api::DeployRequest& chosen = options.chosen;
  if (options.interpreted && std::exchange(settings.machine_code, false))
    settings.mips = std::max(1U, settings.mips / kMachineCodeSpeedup);
  settings.mips = options.mips.value_or(settings.mips);
  settings.memory_mib = options.memory_mib.value_or(settings.memory_mib);
  settings.data_mib = options.data_mib.value_or(settings.data_mib);
  // A copy under another name must not claim the original's host name.
  if (!chosen.host_name.empty() || chosen.name != settings.name)
    settings.host_name = chosen.host_name;
  settings.name = chosen.name;
  settings.tenant = chosen.tenant;
  settings.on = chosen.on;
  settings.gateway = chosen.gateway;
  settings.timing = chosen.timing;
  settings.release = chosen.release;
  if (!options.archive.empty()) settings.archive = options.archive;
  settings.retention_hours = options.retention_hours.value_or(settings.retention_hours);
  const api::PartnerChanges had = std::exchange(settings.partners, chosen.partners);
  if (!chosen.partners.open_calls) settings.partners.open_calls = had.open_calls;
  if (!chosen.partners.reply_timeout_s) settings.partners.reply_timeout_s = had.reply_timeout_s;
  if (!chosen.partners.overlap) settings.partners.overlap = had.overlap;
  settings.continues = chosen.continues;
  static_cast<api::Pacing&>(settings) = chosen;
  settings.caller_token = chosen.caller_token;
  settings.protect = settings.protect || chosen.protect;
  return settings;
}

Result<> announce_restored(const api::GuestView& guest, bool json) {
  warn_if_without_standby(guest, stderr);
  for (const std::string& setting : guest.left_out)
    fmt::print(stderr, "Left out, since it has been withdrawn: {}\n", harmless(setting));
  json ? print_json(guest) : announce_state(guest);
  return {};
}

// Tells the guest that has the name from any other. Empty if none has.
std::string find_bearer(const std::string& name, const api::ClusterView& status) {
  const auto guest = std::ranges::find(status.guests, name, &api::GuestView::name);
  return guest == status.guests.end() ? std::string() : guest->name + guest->instance;
}

Result<> restore(const client::Cluster& cluster, RestoreArguments options) {
  TERCET_TRY(options.secrets.read_caller_token(options.chosen.caller_token));
  TERCET_TRY(options.password.read());
  const Result<Bytes> file =
      read_file(options.file)
          .and_then(std::bind_front(&BackupPassword::decrypt, &options.password));
  TERCET_TRY(file);
  Result<api::BackupFile> backup = api::BackupFile::parse(*file);
  if (!backup) return fail("cannot restore {}: {}", options.file, harmless(backup.error().message));
  const bool can_be_final = format_rules::has_archive(backup->format);
  if (options.chosen.continues && !can_be_final && !options.archived.force) {
    return fail(
        "{} is of format {}, which had no `tercet stop --backup`, so it may lack calls that its "
        "guest made. Leave --continue out, and review the calls with `tercet calls`",
        options.file, number_of(backup->format));
  }
  bool was_final = backup->settings.continues;
  if (options.chosen.continues && can_be_final && !was_final) {
    const Result<bool> recorded = is_final(cluster, *backup);
    if (!recorded) {
      return fail(
          "{} may lack calls that its guest made, and the cluster cannot tell: {}. Try again, or "
          "leave --continue out",
          options.file, harmless(recorded.error().message));
    }
    was_final = *recorded;
  }
  if (options.chosen.continues && can_be_final && !was_final) {
    return fail(
        "{} may lack calls that its guest made, since it is not from `tercet stop --backup`, or is "
        "of a fork. Leave --continue out, and review the calls with `tercet calls`",
        options.file);
  }
  const auto before = was_final ? cluster.status() : api::ClusterView();
  TERCET_TRY(before);
  const UsedNote note(options.file, *backup, options.chosen.name, cluster.file(), before->site);
  if (options.chosen.continues) TERCET_TRY(note.check_is_unused());
  backup->settings = settings_for(options, std::move(backup->settings));
  const auto bearer_in = std::bind_front(find_bearer, options.chosen.name);
  if (was_final) note.begin();
  Result<api::GuestView> guest = cluster.restore(*backup);
  if (!guest) {
    const bool may_be_under_way =
        guest.error().message.find("may have been done") != std::string::npos;
    if (was_final && !may_be_under_way && cluster.status().map(bearer_in) == bearer_in(*before))
      note.take_back();
    // So says a controller of the last release, of the part that names the format.
    const std::string why = harmless(guest.error().message);
    if (backup->format == kOldestFormat || why.find("a part is malformed") == std::string::npos)
      return fail("{}", why);
    return fail("{}. The backup is of format {}, which every node of the cluster must know", why,
                number_of(backup->format));
  }
  if (was_final) note.confirm();
  guest->restored_from = api::describe_origin(backup->provenance.former_name, std::nullopt,
                                              replica::time_of_export(backup->state));
  return announce_restored(*guest, options.json);
}

Result<> run_restore(const std::function<Result<client::Cluster>()>& open, const Command& command,
                     RestoreArguments options) {
  TERCET_TRY(options.partners.read(options.chosen.partners));
  if (!options.until.empty()) {
    const Result<double> time = parse_past_time(options.until);
    TERCET_TRY(time);
    options.archived.until = *time;
    options.from_archive = true;
  }
  const int ways = !options.file.empty() + options.from_archive + options.site;
  if (ways != 1 || options.chosen.name.empty() != options.site)
    return fail("give NAME and FILE, or NAME and --from-archive, or --site");
  if (options.archived.replace && !options.from_archive)
    return fail("--replace goes with --from-archive");
  if (!options.file.empty()) {
    if (options.archived.force && !options.chosen.continues)
      return fail("--force goes with --from-archive, --site or --continue");
    return open().and_then(
        [&](const client::Cluster& cluster) { return restore(cluster, options); });
  }

  if (options.password.was_given()) return fail("--password-file goes with FILE");
  const api::DeployRequest unchanged{.name = options.chosen.name};
  if (json::print(options.chosen) != json::print(unchanged) || options.mips || options.memory_mib ||
      options.data_mib || options.interpreted || !options.archive.empty() ||
      options.retention_hours || command.was_given("--caller-token-file")) {
    return fail("a guest from the archive keeps its settings: change them with `tercet upgrade`");
  }
  if (options.site) return restore_site(open, options.archived.force, options.json);
  const Result<api::GuestView> guest = open().and_then([&](const client::Cluster& cluster) {
    return restore_from_archive(cluster, options.chosen.name, options.archived);
  });
  TERCET_TRY(guest);
  return announce_restored(*guest, options.json);
}

}  // namespace

void add_restore(Command root) {
  Command command = root.subcommand(
      "restore", "Start a new guest from a backup or the archive, and return once it serves");
  auto& options = command.keep<RestoreArguments>();
  api::DeployRequest& guest = options.chosen;
  command.option("NAME", &guest.name, "No guest may have it yet");
  command.option("FILE", &options.file, "From `tercet backup`, on any cluster");
  options.password.add_option(command);
  command.option("--host-name", &guest.host_name, "A host name at which it has the whole path")
      .value_name("NAME");
  options.secrets.add_caller_token_options(
      command, guest.caller_token, "A bearer token for callers, in place of the one that it had");
  command.option("--mips", &options.mips, "Its speed, in place of the one that it had");
  command.flag("--interpreted", options.interpreted,
               "Drop its --machine-code, and half of its speed");
  command.option("--memory-mib", &options.memory_mib, "Likewise. What it has used must fit");
  command.option("--data-mib", &options.data_mib, "Likewise");
  command
      .option("--archive", &options.archive,
              "What waits for the archive: calls, or all replies too")
      .value_name("calls|all");
  command.option("--retention-hours", &options.retention_hours,
                 "How far back `tercet restore --until` can go");
  command.flag("--continue", guest.continues,
               "Review no calls: FILE is from `tercet stop --backup`, and was never restored");
  command.flag("--protect", guest.protect, "Have `tercet stop` refuse it");
  add_json_flag(command, options.json);
  options.partners.add_to(command);
  options.partners.add_unset_options_to(command);
  add_operator_options(command, guest);
  Command archive = command.group("Instead of FILE");
  archive.flag("--from-archive", options.from_archive,
               "Fence the guest that last had NAME, and go on exactly where it was");
  archive
      .option("--until", &options.until,
              "Go back to this time, as 2027-01-08T10:00:00Z, or so long ago, as 10m")
      .value_name("TIME");
  archive.flag("--replace", options.archived.replace,
               "Even if this cluster still lists that guest");
  archive.flag("--site", options.site,
               "With no NAME: the tenants and all guests of the cluster that was lost");
  archive.flag("--force", options.archived.force,
               "Go on from a single archiver, as a fork whose calls await review");
  command.action([&options, command, open = add_cluster_option(command)] {
    return run_restore(open, command, options);
  });
}

}  // namespace tercet::cli
