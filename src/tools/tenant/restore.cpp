#include <thread>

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
#include "tools/tenant/shards.h"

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
  uint32_t shards = 0;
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
  // Nor must it overwrite the copy that the original's receiver keeps.
  if (chosen.name != settings.name && settings.partners.feed && !chosen.partners.feed) {
    settings.partners.feed.reset();
    fmt::print(stderr, "A guest of another name takes over no feed, unless you give --feed.\n");
  }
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
  if (!chosen.partners.feed) settings.partners.feed = had.feed;
  settings.continues = chosen.continues;
  static_cast<api::Pacing&>(settings) = chosen;
  settings.caller_token = chosen.caller_token;
  settings.protect = settings.protect || chosen.protect;
  return settings;
}

// A guest that is at rest restarts at once, but its gateway reports that up to a second later.
api::GuestView after_restart(const client::Cluster& cluster, api::GuestView guest) {
  constexpr int kMostLooks = 20;
  for (int looks = 0; looks < kMostLooks && !guest.waiting.empty(); ++looks) {
    std::this_thread::sleep_for(100ms);
    if (const Result<api::GuestView> now = cluster.guest(guest.name)) guest.waiting = now->waiting;
  }
  return guest;
}

Result<> announce_restored(const api::GuestView& guest, bool json) {
  if (!guest.waiting.empty()) fmt::print(stderr, "{} {}.\n", guest.name, harmless(guest.waiting));
  warn_if_without_standby(guest, stderr);
  for (const std::string& setting : guest.left_out)
    fmt::print(stderr, "Left out, since it has been withdrawn: {}\n", harmless(setting));
  json ? print_json(guest) : announce_state(guest);
  return {};
}

Result<api::BackupFile> read_backup(const std::string& path, const BackupPassword& password) {
  const Result<Bytes> file =
      read_file(path).and_then(std::bind_front(&BackupPassword::decrypt, &password));
  TERCET_TRY(file);
  return api::BackupFile::parse(*file).map_error([&](const Error& error) {
    return Error{fmt::format("cannot restore {}: {}", path, harmless(error.message))};
  });
}

// A shard may join a service of any name, but only under its own number.
Result<> rename_shard(const RestoreArguments& options, std::optional<Shard>& shard) {
  if (!shard) return {};
  const std::string& name = options.chosen.name;
  const std::string suffix = Shard::name_of("", shard->number);
  if (!name.ends_with(suffix)) {
    return fail("{} holds shard {} of {}'s {}, so it can only be restored as NAME{}", options.file,
                shard->number, harmless(shard->service), shard->count, suffix);
  }
  shard->service = name.substr(0, name.size() - suffix.size());
  return {};
}

Result<> restore(const client::Cluster& cluster, const RestoreArguments& options) {
  Result<api::BackupFile> backup = read_backup(options.file, options.password);
  TERCET_TRY(backup);
  TERCET_TRY(rename_shard(options, backup->settings.shard));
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
  backup->settings = settings_for(options, std::move(backup->settings));
  Result<api::GuestView> guest = cluster.restore(*backup);
  if (!guest) {
    // So says a controller of the last release, of the part that names the format.
    const std::string why = harmless(guest.error().message);
    if (backup->format <= kOldestFormat || why.find("a part is malformed") == std::string::npos)
      return fail("{}", why);
    return fail("{}. The backup is of format {}, which every node of the cluster must know", why,
                number_of(backup->format));
  }
  guest->restored_from = api::describe_origin(backup->provenance.former_name, std::nullopt,
                                              replica::time_of_export(backup->state));
  if (!backup->settings.restart_on_crash && !options.chosen.continues) {
    fmt::print(stderr,
               "{} keeps its memory, since it lacks --restart-on-crash. So a random generator that "
               "it seeded earlier repeats its numbers.\n",
               guest->name);
  }
  return announce_restored(after_restart(cluster, *guest), options.json);
}

// From FILE.0, FILE.1 and so on. All are checked before any is restored.
Result<> restore_service(const client::Cluster& cluster, const RestoreArguments& options) {
  std::optional<Shard> first;
  for (uint32_t number = 0; !first || number < first->count; ++number) {
    const std::string path = Shard::name_of(options.file, number);
    const Result<api::BackupFile> backup = read_backup(path, options.password);
    TERCET_TRY(backup);
    const std::optional<Shard>& shard = backup->settings.shard;
    if (!shard || shard->number != number || !shard->is_beside(first.value_or(*shard))) {
      return fail("{} is a backup of {}, and not of shard {} of {}. Nothing was restored", path,
                  harmless(backup->settings.name), number,
                  first ? "the same service" : "a service");
    }
    if (!first) first = shard;
  }
  return restore_shards(cluster, options.chosen.name, first->count, /*replaces=*/false,
                        [&](const Target& each) {
                          RestoreArguments its = options;
                          its.chosen.name = each.name;
                          its.file += each.suffix;
                          return restore(cluster, its);
                        });
}

// FILE.0 may also be an older copy of FILE, which a tool that rotates files has renamed.
bool is_backup_of_first_shard(const std::string& path, const RestoreArguments& options) {
  if (!std::filesystem::exists(path)) return false;
  if (!std::filesystem::exists(options.file)) return true;
  const Result<api::BackupFile> backup = read_backup(path, options.password);
  return backup && backup->settings.shard;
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
  if (options.shards > 0 && !options.from_archive) return fail("--shards goes with --from-archive");
  if (options.archived.replace && !options.from_archive)
    return fail("--replace goes with --from-archive");
  if (!options.file.empty()) {
    if (options.archived.accept_loss)
      return fail("--accept-loss goes with --from-archive or --site");
    if (options.archived.force && !options.chosen.continues)
      return fail("--force goes with --from-archive, --site or --continue");
    TERCET_TRY(options.secrets.read_caller_token(options.chosen.caller_token));
    TERCET_TRY(options.password.read());
    const std::string of_first_shard = Shard::name_of(options.file, 0);
    const bool is_service = is_backup_of_first_shard(of_first_shard, options);
    if (is_service && std::filesystem::exists(options.file)) {
      return fail(
          "both {} and a shard's backup {} exist, and either may be meant: rename the other",
          options.file, of_first_shard);
    }
    return open().and_then([&](const client::Cluster& cluster) {
      return is_service ? restore_service(cluster, options) : restore(cluster, options);
    });
  }

  if (options.password.was_given()) return fail("--password-file goes with FILE");
  const api::DeployRequest unchanged{.name = options.chosen.name};
  if (json::print(options.chosen) != json::print(unchanged) || options.mips || options.memory_mib ||
      options.data_mib || options.interpreted || !options.archive.empty() ||
      options.retention_hours || command.was_given("--caller-token-file")) {
    return fail("a guest from the archive keeps its settings: change them with `tercet upgrade`");
  }
  if (options.site) return restore_site(open, options.archived, options.json);
  const Result<client::Cluster> cluster = open();
  TERCET_TRY(cluster);
  const auto restore_one = [&](const Target& each) {
    return restore_from_archive(*cluster, each.name, options.archived)
        .and_then([&](const api::GuestView& guest) {
          return announce_restored(after_restart(*cluster, guest), options.json);
        });
  };
  if (options.shards == 0) return restore_one({options.chosen.name});
  return restore_shards(*cluster, options.chosen.name, options.shards, options.archived.replace,
                        restore_one);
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
  command.option("--shards", &options.shards, "With --from-archive: NAME is a service of this many")
      .between(1, Shard::kMost)
      .hide_default();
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
               "Fence the guest that last had NAME, and go on where it was");
  archive
      .option("--until", &options.until,
              "Go back to this time, as 2027-01-08T10:00:00Z, or so long ago, as 10m")
      .value_name("TIME");
  archive.flag("--replace", options.archived.replace,
               "Even if this cluster still lists that guest");
  archive.flag("--site", options.site,
               "With no NAME: the tenants and all guests of the cluster that was lost");
  archive.flag("--accept-loss", options.archived.accept_loss,
               "Serve at once, even if its last replies may be missing");
  archive.flag("--force", options.archived.force,
               "The same, and go on from a single archiver, as a fork that awaits review");
  command.action([&options, command, open = add_cluster_option(command)] {
    return run_restore(open, command, options);
  });
}

}  // namespace tercet::cli
