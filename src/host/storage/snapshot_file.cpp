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

// Seals a file that was written aside, and puts it in the current one's place.
Result<> install(Disk& disk, std::string_view prefix, GuestId guest, SnapshotLayout& layout,
                 const Checkpoint& checkpoint) {
  TERCET_TRY(layout.seal(checkpoint));
  TERCET_TRY(layout.file->sync());
  TERCET_TRY(disk.rename(file_name(prefix, guest.value), file_name(kCurrent, guest.value)));
  return disk.sync_names();
}

// Completes a new file with whatever it has not replaced of the old one.
Result<> finish_rewrite(Disk& disk, GuestId guest, SnapshotLayout& draft, SnapshotLayout old,
                        const Checkpoint& next) {
  old.forget_replaced_in(draft);
  TERCET_TRY(draft.append_all_of(old));
  return install(disk, kRewritten, guest, draft, next);
}

// The content is durable before its seal is written, so that a seal vouches for it unread.
Result<> finish_extension(SnapshotLayout& draft, const Checkpoint& next) {
  TERCET_TRY(draft.file->sync());
  TERCET_TRY(draft.seal(next));
  return draft.file->sync();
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
    if (checksum_of_page(content) != page.checksum) {
      return fail("page {} of the snapshot is damaged", page.id);
    }
    piece.pages.push_back(page.id);
  }
  pages_read_ += pages.size();
  return piece;
}

// A disk that is told of freed blocks serves nothing else meanwhile: 30 ms for three files of
// 64 MiB. Between slices, the log's syncs get their turn.
void SnapshotReader::free_replaced(SnapshotReader reader) {
  constexpr uint64_t kSlice = 1 << 20;
  const std::shared_ptr<File> file = reader.layout_->file;
  uint64_t size = std::exchange(reader.layout_, nullptr)->end;
  if (file.use_count() > 1) return;
  while (size > kSlice && file->truncate(size - kSlice)) size -= kSlice;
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

// Which pages will come is not known yet, so each is taken to replace a live one.
Result<SnapshotLayout> SnapshotFile::take_draft(uint64_t expected) {
  if (draft_) return *std::exchange(draft_, std::nullopt);
  const uint64_t live = layout_->live_bytes();
  const uint64_t dead = layout_->end - live + std::min(expected, live);
  if (layout_->file && dead <= live + kSlack) return *layout_;
  return SnapshotLayout::create(disk_, file_name(kRewritten, guest_.value), guest_);
}

Result<> SnapshotFile::stage(std::span<const Delta> deltas, uint64_t expected) {
  auto draft = take_draft(expected);
  TERCET_TRY(draft);
  for (const Delta& delta : deltas) TERCET_TRY(draft->append(delta));
  draft_ = std::move(*draft);
  return {};
}

Result<> SnapshotFile::advance(const Checkpoint& next, std::span<const Delta> deltas) {
  TERCET_TRY(stage(deltas, size_of(deltas)));
  SnapshotLayout draft = *std::exchange(draft_, std::nullopt);
  TERCET_TRY(draft.file == layout_->file ? finish_extension(draft, next)
                                         : finish_rewrite(disk_, guest_, draft, *layout_, next));
  layout_ = std::make_shared<SnapshotLayout>(std::move(draft));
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
