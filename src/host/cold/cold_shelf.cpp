#include "host/cold/cold_shelf.h"

#include "host/storage/file_name.h"
#include "host/storage/snapshot_file.h"

namespace tercet::host {

void ColdShelf::keep_until(const cold::SharedVersion& version, RealTime until) {
  if (!version) return;
  Kept& kept = kept_.try_emplace(version->root, Kept{version, until}).first->second;
  kept.until = std::max(kept.until, until);
}

void ColdShelf::drop_expired(RealTime now) {
  std::erase_if(kept_, [&](const auto& item) { return item.second.until <= now; });
}

Result<std::unique_ptr<File>> open_file_of_pages(Disk& disk, GuestId guest) {
  auto file = disk.open(storage::file_name(storage::kColdPagesPrefix, guest.value));
  TERCET_TRY(file);
  if ((*file)->size().value_or(0) == 0) TERCET_TRY(disk.sync_names());
  return file;
}

}  // namespace tercet::host
