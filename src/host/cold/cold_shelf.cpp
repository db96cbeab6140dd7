#include "host/cold/cold_shelf.h"

#include <algorithm>

#include "host/storage/file_name.h"
#include "host/storage/snapshot_file.h"

namespace tercet::host {

void ColdShelf::keep_until(const cold::SharedVersion& version, RealTime until) {
  if (!version) return;
  Kept& kept = kept_.try_emplace(version->root, Kept{version, until}).first->second;
  kept.until = std::max(kept.until, until);
}

void ColdShelf::keep_for_other_seats(const cold::SharedVersion& version, RealTime now) {
  constexpr Duration kKeptForOtherSeats = 3s;
  if (version) kept_for_seats_.push_back({version, now + kKeptForOtherSeats});
  drop_expired(now);
}

void ColdShelf::drop_expired(RealTime now) {
  const bool is_tight = budget.is_tight(file->usage());
  std::erase_if(kept_for_seats_, [&](const Kept& kept) { return is_tight || kept.until <= now; });
  std::erase_if(kept_, [&](const auto& item) { return item.second.until <= now; });
  if (!kept_.empty() && is_out_of_room()) kept_.clear();
}

bool ColdShelf::is_out_of_room() const {
  const cold::PageFile::Usage usage = file->usage();
  if (!budget.is_tight(usage)) return false;
  const uint64_t free_in_file = file->size() - usage.used;
  return budget.is_out_of_room(usage,
                               free_in_file + std::min(free_on_disk(), UINT64_MAX - free_in_file));
}

void ColdShelf::make_room(RealTime now) {
  drop_expired(now);
  if (std::ranges::any_of(seen_, [](const auto& version) { return version.expired(); }))
    file->make_collection_due();
  const std::vector<cold::SharedVersion> versions = file->versions();
  seen_.assign(versions.begin(), versions.end());
}

Result<std::unique_ptr<File>> open_file_of_pages(Disk& disk, GuestId guest) {
  auto file = disk.open(storage::file_name(storage::kColdPagesPrefix, guest.value));
  TERCET_TRY(file);
  if ((*file)->size().value_or(0) == 0) TERCET_TRY(disk.sync_names());
  return file;
}

}  // namespace tercet::host
