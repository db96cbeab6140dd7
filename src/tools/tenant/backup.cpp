#include <fmt/chrono.h>

#include <filesystem>
#include <regex>
#include <set>
#include <thread>

#include "common/base/clock.h"
#include "common/base/files.h"
#include "tools/command/common.h"
#include "tools/tenant/backup_password.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

namespace fs = std::filesystem;

struct BackupArguments {
  std::string name;
  std::string file;
  std::string folder;
  Duration every{};
  uint32_t keep = 24;
  BackupPassword password;
  bool json = false;
};

Result<> write_backup(Bytes backup, const std::string& name, const fs::path& path,
                      const BackupArguments& options) {
  const Result<Bytes> file = options.password.encrypt(std::move(backup));
  TERCET_TRY(file);
  TERCET_TRY(write_private_file(path, *file));
  report_done(options.json, fmt::format("Backed up {} to {}: {} KiB.", name, path.string(),
                                        (file->size() + 1023) >> 10));
  std::fflush(stdout);
  return {};
}

std::string name_for_now() {
  const auto now = std::chrono::system_clock::now();
  return fmt::format("{:%Y%m%dT%H%M%S}.{:03}Z.backup",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     now.time_since_epoch() / 1ms % 1000);
}

Result<std::set<fs::path>> backups_in(const fs::path& folder) {
  const std::regex ours(R"(\d{8}T\d{6}\.\d{3}Z\.backup)");
  std::error_code error;
  std::set<fs::path> found;
  for (const fs::path& path : fs::directory_iterator(folder, error)) {
    if (std::regex_match(path.filename().string(), ours)) found.insert(path);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return fail("cannot list {}: {}", folder.string(), error.message());
  return found;
}

// `older` were there before `newest` was begun. So of two runs that overlap, even on two machines,
// neither deletes the other's file. `newest` stays whatever its name is, since a calendar may have
// been wrong.
Result<> keep_only(uint32_t count, const fs::path& newest, std::set<fs::path> older) {
  older.erase(newest);
  std::error_code error;
  while (!error && older.size() >= count) fs::remove(older.extract(older.begin()).value(), error);
  if (error) return fail("cannot delete its old backups: {}", error.message());
  return {};
}

// A guest that takes the name of a stopped one has a folder of its own, and so cannot push that
// one's backups out. A tenant is not told ids, so its guests go by their instances.
Result<> back_up_into_folder(const client::Cluster& cluster, const api::GuestView& guest,
                             const BackupArguments& options) {
  TERCET_TRY(options.password.check_may_write(guest));
  const std::string identity = guest.id == 0 ? guest.instance : std::to_string(guest.id);
  const fs::path folder =
      fs::path(options.folder) / (identity.empty() ? guest.name : guest.name + '-' + identity);
  const Result<std::set<fs::path>> older = backups_in(folder);
  TERCET_TRY(older);
  Result<Bytes> file = cluster.back_up(guest.name);
  TERCET_TRY(file);
  const Result<api::GuestView> now = cluster.guest(guest.name);
  TERCET_TRY(now);
  if (now->id != guest.id || now->instance != guest.instance)
    return fail("it was stopped during this round, and another has its name");
  TERCET_TRY(make_private_folder(folder));
  const fs::path path = folder / name_for_now();
  TERCET_TRY(write_backup(std::move(*file), guest.name, path, options));
  // A leader of an earlier release tells a tenant neither, so the others may be a namesake's.
  return identity.empty() ? Result<>() : keep_only(options.keep, path, *older);
}

Result<> back_up_all(const client::Cluster& cluster, const BackupArguments& options) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  size_t failures = 0;
  for (const api::GuestView& guest : status->guests) {
    const Result<> done = back_up_into_folder(cluster, guest, options);
    if (done) continue;
    fmt::print(stderr, "tercet: {}: {}\n", guest.name, done.error().message);
    ++failures;
  }
  if (failures == 0) return {};
  return fail("{} not backed up, and kept all older backups",
              counted(failures, "guest was", "guests were"));
}

Result<> run(const std::function<Result<client::Cluster>()>& open, const BackupArguments& options) {
  const Result<client::Cluster> cluster = open();
  TERCET_TRY(cluster);
  if (options.folder.empty() ? options.file.empty() || options.every > 0ns
                             : !options.name.empty()) {
    return fail("give either NAME and FILE, or --all FOLDER, which --every and --keep go with");
  }
  if (options.folder.empty()) {
    TERCET_TRY(check_can_write(options.file));
    return for_guest_or_shards(*cluster, options.name, [&](const Target& each) -> Result<> {
      TERCET_TRY(cluster->guest(each.name).and_then(
          [&](const api::GuestView& guest) { return options.password.check_may_write(guest); }));
      Result<Bytes> file = cluster->back_up(each.name);
      TERCET_TRY(file);
      return write_backup(std::move(*file), each.name, options.file + each.suffix, options);
    });
  }
  if (options.every <= 0ns) return back_up_all(*cluster, options);
  while (true) {
    const RealTime began = real_now();
    // The cluster's file is read again, since a rotation may have changed its token or authority.
    const Result<> round =
        open().and_then([&](const client::Cluster& now) { return back_up_all(now, options); });
    if (!round) fmt::print(stderr, "tercet: {}\n", round.error().message);
    std::this_thread::sleep_for(began + options.every - real_now());
  }
}

}  // namespace

void add_backup(Command root) {
  Command command =
      root.subcommand("backup", "Write a guest's whole agreed state to one file, with no pause");
  auto& options = command.keep<BackupArguments>();
  command.option("NAME", &options.name, "The guest");
  command.option("FILE", &options.file,
                 "It will hold the guest's secrets, so only you may read it");
  options.password.add_options_for_writing(command);
  add_json_flag(command, options.json);
  Command scheduled = command.group("Instead of NAME and FILE");
  scheduled.option("--all", &options.folder, "Back up every guest into this folder")
      .value_name("FOLDER");
  scheduled.option("--every", &options.every, "And again this often, until it is stopped")
      .hide_default();
  scheduled.option("--keep", &options.keep, "How many backups of each guest are kept there")
      .between(1, 1'000'000);
  command.action([&options, open = add_cluster_option(command)] {
    return options.password.read().and_then([&] { return run(open, options); });
  });
}

}  // namespace tercet::cli
