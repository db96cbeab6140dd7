#include "host/core/disk_format.h"

#include "common/base/codec.h"
#include "common/base/format_rules.h"
#include "host/storage/snapshot_file.h"

namespace tercet::host {
namespace {

// Empty if the log does not reach back to genesis.
std::optional<Format> format_at_genesis(const GroupLog::Records& records) {
  if (!records.config || !records.log.contains(Index{1})) return std::nullopt;
  const GuestSpec& spec = records.config->spec;
  return spec.first_revision ? spec.first_revision->format : spec.format;
}

// Empty if the core is damaged, which is mended like any other damage.
std::optional<Format> format_of_core(const storage::SnapshotFile& file) {
  return decode<Format>(file.read()->read_start_of_core().value_or("").substr(0, 1));
}

}  // namespace

Result<> check_disk_format(Disk& disk, const GroupLog& log,
                           const std::map<GuestId, GroupLog::Records>& records) {
  std::map<GuestId, std::optional<Format>> starts_in;
  for (const auto& [guest, of_guest] : records) starts_in[guest] = format_at_genesis(of_guest);
  const auto guests = storage::SnapshotFile::list(disk);
  TERCET_TRY(guests);
  for (const GuestId guest : *guests) {
    if (log.key_of(guest)) continue;
    const auto file = storage::SnapshotFile::open(disk, guest);
    TERCET_TRY(file);
    if (!(*file)->checkpoint().is_genesis()) starts_in[guest] = format_of_core(**file);
  }
  for (const auto& [guest, format] : starts_in) {
    // A replica with a key has served in format 4, so it has passed this check before.
    if (!format || format_rules::runs(*format) || log.key_of(guest)) continue;
    return fail(
        "the disk holds guest {} in format {}, which this release does not run: {}. If the guest "
        "has gone on without this host, wipe the disk instead",
        guest, number_of(*format), kMigrationStep);
  }
  return {};
}

}  // namespace tercet::host
