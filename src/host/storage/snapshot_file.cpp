#include "host/storage/snapshot_file.h"

#include <algorithm>
#include <array>

#include "host/storage/file_name.h"

namespace tercet::storage {
namespace {

// A supplier encrypts and sends what it reads on its loop, which must not be late for a tick.
constexpr size_t kPagesPerRead = 32;

constexpr std::string_view kCurrent = "snapshot";
constexpr std::string_view kIncoming = "incoming";
constexpr std::array kPrefixes = {kCurrent, kIncoming};

}  // namespace

Result<std::optional<Delta>> SnapshotReader::next() {
  Delta piece;
  if (!std::exchange(core_read_, true)) {
    auto core = layout_->read(layout_->core());
    TERCET_TRY(core);
    piece.core = std::move(*core);
    piece.core.resize(core_size());
  }

  const std::span rest = layout_->pages().subspan(pages_read_);
  if (rest.empty() && piece.core.empty()) return std::nullopt;
  const std::span pages = rest.first(std::min(rest.size(), kPagesPerRead));
  auto data = layout_->read(pages);
  TERCET_TRY(data);
  piece.data = std::move(*data);
  for (const StoredPage& page : pages) piece.pages.push_back(page.id);
  pages_read_ += pages.size();
  return piece;
}

SnapshotFile::SnapshotFile(Disk& disk, SnapshotLayout layout)
    : disk_(disk), layout_(std::make_shared<SnapshotLayout>(std::move(layout))) {}

Result<std::vector<GuestId>> SnapshotFile::list(Disk& disk) {
  std::vector<GuestId> guests;
  for (const std::string_view prefix : kPrefixes) {
    const auto numbers = list_numbers(disk, prefix);
    TERCET_TRY(numbers);
    for (const uint64_t number : *numbers) guests.push_back({number});
  }
  std::sort(guests.begin(), guests.end());
  guests.erase(std::unique(guests.begin(), guests.end()), guests.end());
  return guests;
}

Result<> SnapshotFile::remove(Disk& disk, GuestId guest) {
  const auto names = disk.list();
  TERCET_TRY(names);
  for (const std::string_view prefix : kPrefixes) {
    const std::string name = file_name(prefix, guest.value);
    if (std::ranges::count(*names, name) > 0) TERCET_TRY(disk.remove(name));
  }
  return disk.sync_names();
}

Result<std::unique_ptr<SnapshotFile>> SnapshotFile::open(Disk& disk, GuestId guest) {
  auto layout = SnapshotLayout::open(disk, file_name(kCurrent, guest.value), guest);
  TERCET_TRY(layout);
  return std::unique_ptr<SnapshotFile>(new SnapshotFile(disk, std::move(*layout)));
}

Result<> SnapshotFile::stage(std::span<const Delta> deltas) {
  if (!draft_) {
    draft_.emplace(layout_);
    std::erase_if(earlier_, [](const auto& layout) { return layout.expired(); });
    for (const auto& earlier : earlier_) {
      if (const SharedLayout layout = earlier.lock()) draft_->keep_clear_of(*layout);
    }
  }
  for (const Delta& delta : deltas) TERCET_TRY(draft_->add(delta));
  return {};
}

Result<> SnapshotFile::advance(const Checkpoint& next, std::span<const Delta> deltas) {
  TERCET_TRY(stage(deltas));
  auto sealed = std::exchange(draft_, std::nullopt)->seal(next);
  TERCET_TRY(sealed);
  const bool is_new_file = layout_->root.number == 0;
  if (is_new_file) TERCET_TRY(disk_.sync_names());
  earlier_.emplace_back(layout_);
  layout_ = std::make_shared<SnapshotLayout>(std::move(*sealed));
  return {};
}

std::unique_ptr<SnapshotReader> SnapshotFile::read() const {
  return std::make_unique<SnapshotReader>(layout_);
}

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::create(Disk& disk, GuestId guest) {
  const std::string name = file_name(kIncoming, guest.value);
  auto file = disk.open(name);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  return std::unique_ptr<SnapshotWriter>(
      new SnapshotWriter(disk, {.file = std::move(*file), .guest = guest}));
}

Result<> SnapshotWriter::add(const Delta& piece) { return draft_.add(piece); }

Result<std::unique_ptr<SnapshotFile>> SnapshotWriter::finish(const Checkpoint& checkpoint) {
  auto layout = draft_.seal(checkpoint);
  TERCET_TRY(layout);
  const uint64_t guest = layout->guest.value;
  TERCET_TRY(disk_.rename(file_name(kIncoming, guest), file_name(kCurrent, guest)));
  TERCET_TRY(disk_.sync_names());
  return std::unique_ptr<SnapshotFile>(new SnapshotFile(disk_, std::move(*layout)));
}

}  // namespace tercet::storage
