#include "host/core/disk_format.h"

#include "guest/replica/replica.h"
#include "host/storage/snapshot_file.h"

namespace tercet::host {
namespace {

// Passes if the log does not reach back to genesis.
Result<> check_genesis(const GroupLog::Records& records) {
  if (!records.config || !records.log.contains(Index{1})) return {};
  const GuestSpec& spec = records.config->spec;
  const Format format = spec.first_revision ? spec.first_revision->format : spec.format;
  if (format >= kOldestFormat) return {};
  return fail("its log begins in format {}, which this release does not run", number_of(format));
}

// Passes if the core is damaged, which is mended like any other damage.
Result<> check_snapshot(const storage::SnapshotFile& file) {
  const auto reader = file.read();
  const std::optional<Format> format = reader->read_format();
  // Only the oldest format can have remains of earlier ones, so a later core is not read whole.
  if (!format || *format > kOldestFormat) return {};
  if (*format < kOldestFormat)
    return fail("its state is of format {}, which this release does not run", number_of(*format));
  const auto first = reader->next();
  return first && *first ? replica::check_runs((*first)->core) : Result<>();
}

}  // namespace

Result<> check_disk_format(Disk& disk, const GroupLog& log,
                           const std::map<GuestId, GroupLog::Records>& records) {
  std::map<GuestId, Result<>> verdicts;
  for (const auto& [guest, of_guest] : records) verdicts[guest] = check_genesis(of_guest);
  const auto guests = storage::SnapshotFile::list(disk);
  TERCET_TRY(guests);
  for (const GuestId guest : *guests) {
    const auto file = storage::SnapshotFile::open(disk, guest, log.key_of(guest));
    TERCET_TRY(file);
    if (!(*file)->checkpoint().is_genesis()) verdicts[guest] = check_snapshot(**file);
  }
  for (const auto& [guest, runs] : verdicts) {
    if (runs) continue;
    return fail(
        "the disk holds guest {}, and {}: {}. If the guest has gone on without this host, wipe the "
        "disk instead",
        guest, runs.error().message, kMigrationStep);
  }
  return {};
}

}  // namespace tercet::host
