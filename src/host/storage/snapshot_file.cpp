#include "host/storage/snapshot_file.h"

#include <algorithm>
#include <array>

#include "common/base/hash.h"
#include "host/storage/file_name.h"

namespace tercet::storage {
namespace {

// A supplier encrypts and sends what it reads on its loop, which must not be late for a tick.
constexpr size_t kPagesPerRead = 32;

constexpr std::string_view kCurrent = "snapshot";
constexpr std::string_view kRewritten = "rewritten";
constexpr std::string_view kIncoming = "incoming";
constexpr std::array kPrefixes = {kCurrent, kRewritten, kIncoming};

// Dead bytes allowed beyond the size of the live ones, so that small states are seldom rewritten.
constexpr uint64_t kSlack = 256 << 10;

uint64_t size_of(std::span<const Delta> deltas) {
  uint64_t size = 0;
  for (const Delta& delta : deltas) size += delta.core.size() + delta.data.size();
  return size;
}

// Seals a file that was written aside, and puts it in the current one's place.
Result<> install(Disk& disk, std::string_view prefix, GuestId guest, SnapshotLayout& layout,
                 const Checkpoint& checkpoint) {
  TERCET_TRY(layout.seal(checkpoint));
  TERCET_TRY(layout.file->sync());
  TERCET_TRY(disk.rename(file_name(prefix, guest.value), file_name(kCurrent, guest.value)));
  return disk.sync_names();
}

Result<SnapshotLayout> rewrite(Disk& disk, GuestId guest, const SnapshotLayout& kept,
                               std::span<const Delta> deltas, const Checkpoint& next) {
  auto layout = SnapshotLayout::create(disk, file_name(kRewritten, guest.value), guest);
  TERCET_TRY(layout);
  TERCET_TRY(layout->append_all_of(kept));
  for (const Delta& delta : deltas) TERCET_TRY(layout->append(delta));
  TERCET_TRY(install(disk, kRewritten, guest, *layout, next));
  return layout;
}

// The content is durable before its seal is written, so that a seal vouches for it unread.
Result<SnapshotLayout> extend(SnapshotLayout layout, std::span<const Delta> deltas,
                              const Checkpoint& next) {
  for (const Delta& delta : deltas) TERCET_TRY(layout.append(delta));
  TERCET_TRY(layout.file->sync());
  TERCET_TRY(layout.seal(next));
  TERCET_TRY(layout.file->sync());
  return layout;
}

}  // namespace

Result<std::optional<Delta>> SnapshotReader::next() {
  Delta piece;
  if (!std::exchange(core_read_, true) && layout_->core.size > 0) {
    auto core = layout_->read_core();
    TERCET_TRY(core);
    if (checksum(*core) != layout_->core.checksum) return fail("the snapshot's core is damaged");
    piece.core = std::move(*core);
  }

  const std::span rest = std::span(layout_->pages).subspan(pages_read_);
  if (rest.empty() && piece.core.empty()) return std::nullopt;
  const std::span pages = rest.first(std::min(rest.size(), kPagesPerRead));
  auto data = layout_->read_pages(pages);
  TERCET_TRY(data);
  piece.data = std::move(*data);
  for (const StoredPage& page : pages) {
    const auto content = ByteView(piece.data).substr(piece.pages.size() * kPageSize, kPageSize);
    if (checksum(content) != page.checksum) {
      return fail("page {} of the snapshot is damaged", page.id);
    }
    piece.pages.push_back(page.id);
  }
  pages_read_ += pages.size();
  return piece;
}

SnapshotFile::SnapshotFile(Disk& disk, GuestId guest, SnapshotLayout layout)
    : disk_(disk), guest_(guest), layout_(std::make_shared<SnapshotLayout>(std::move(layout))) {}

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
  auto layout = SnapshotLayout::scan(disk, file_name(kCurrent, guest.value), guest);
  TERCET_TRY(layout);
  return std::unique_ptr<SnapshotFile>(new SnapshotFile(disk, guest, std::move(*layout)));
}

Result<> SnapshotFile::advance(const Checkpoint& next, std::span<const Delta> deltas) {
  SnapshotLayout kept = *layout_;
  kept.forget_dead_pages(deltas);
  const uint64_t dead = kept.end - kept.live_bytes();
  const bool worth_keeping = kept.file && dead <= kept.live_bytes() + size_of(deltas) + kSlack;
  auto advanced = worth_keeping ? extend(std::move(kept), deltas, next)
                                : rewrite(disk_, guest_, kept, deltas, next);
  TERCET_TRY(advanced);
  layout_ = std::make_shared<SnapshotLayout>(std::move(*advanced));
  return {};
}

std::unique_ptr<SnapshotReader> SnapshotFile::read() const {
  return std::make_unique<SnapshotReader>(layout_);
}

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::create(Disk& disk, GuestId guest) {
  auto layout = SnapshotLayout::create(disk, file_name(kIncoming, guest.value), guest);
  TERCET_TRY(layout);
  return std::unique_ptr<SnapshotWriter>(new SnapshotWriter(disk, guest, std::move(*layout)));
}

Result<> SnapshotWriter::add(const Delta& piece) { return layout_.append(piece); }

Result<std::unique_ptr<SnapshotFile>> SnapshotWriter::finish(const Checkpoint& checkpoint) {
  TERCET_TRY(install(disk_, kIncoming, guest_, layout_, checkpoint));
  return std::unique_ptr<SnapshotFile>(new SnapshotFile(disk_, guest_, std::move(layout_)));
}

}  // namespace tercet::storage
