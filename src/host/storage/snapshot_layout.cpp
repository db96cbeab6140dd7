#include "host/storage/snapshot_layout.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::storage {
namespace {

constexpr uint64_t kMaxRecordSize = 16 << 10;
// In place of a checksum. Such a page has no content in the file, and only ends the life of any
// earlier one. An upgrade leaves many.
constexpr uint64_t kZeros = 0;

struct PageEntry {
  PageId id = 0;
  uint64_t checksum = 0;
  TERCET_FIELDS(id, checksum)
};

// The core and the pages follow this record, unframed, so that scanning can step over them.
struct Piece {
  uint32_t core_size = 0;
  uint64_t core_checksum = 0;
  std::vector<PageEntry> pages;
  TERCET_FIELDS(core_size, core_checksum, pages)
};

using Record = std::variant<Piece, Checkpoint>;

// Steps over what follows the record of `piece`.
void take_in(SnapshotLayout& layout, const Piece& piece) {
  if (piece.core_size > 0) layout.core = {layout.end, piece.core_size, piece.core_checksum};
  layout.end += piece.core_size;
  for (const PageEntry& page : piece.pages) {
    layout.pages.push_back({page.id, layout.end, page.checksum});
    if (page.checksum != kZeros) layout.end += kPageSize;
  }
}

Result<> write_record(SnapshotLayout& layout, const Record& record) {
  Bytes block;
  layout.chain = append_block(block, layout.chain, encode(record));
  TERCET_TRY(layout.file->write(layout.end, block));
  layout.end += block.size();
  return {};
}

Result<> write_piece(SnapshotLayout& layout, const Piece& piece, ByteView content) {
  TERCET_TRY(write_record(layout, piece));
  TERCET_TRY(layout.file->trickle(layout.end, content));
  take_in(layout, piece);
  return {};
}

Bytes without_zeros(const Piece& piece, ByteView content) {
  Bytes kept;
  for (size_t at = 0; at < piece.pages.size(); ++at) {
    if (piece.pages[at].checksum != kZeros) kept += content.substr(at * kPageSize, kPageSize);
  }
  return kept;
}

// The bytes of what may be a block at `offset`, or none.
Result<Bytes> read_block(File& file, uint64_t offset, uint64_t file_size) {
  Bytes bytes(kBlockHeaderSize, '\0');
  if (offset + bytes.size() > file_size) return Bytes();
  TERCET_TRY(file.read(offset, bytes));
  const uint64_t size = claimed_block_size(bytes);
  if (size > kMaxRecordSize || offset + size > file_size) return Bytes();
  bytes.resize(size);
  TERCET_TRY(file.read(offset, bytes));
  return bytes;
}

}  // namespace

uint64_t checksum_of_page(ByteView content) {
  return is_zero_page(content.data()) ? kZeros : std::max(kZeros + 1, checksum(content));
}

Result<SnapshotLayout> SnapshotLayout::create(Disk& disk, const std::string& name, GuestId guest) {
  auto file = disk.open(name);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  Bytes preamble;
  const Chain chain = append_preamble(preamble, kSnapshotFormat, guest.value, 0);
  TERCET_TRY((*file)->write(0, preamble));
  return SnapshotLayout{.file = std::move(*file), .end = preamble.size(), .chain = chain};
}

Result<SnapshotLayout> SnapshotLayout::scan(Disk& disk, const std::string& name, GuestId guest) {
  auto opened = disk.open(name);
  TERCET_TRY(opened);
  const std::shared_ptr<File> file = std::move(*opened);
  const auto size = file->size();
  TERCET_TRY(size);
  const auto first = read_block(*file, 0, *size);
  TERCET_TRY(first);
  const auto preamble = parse_preamble(*first, kSnapshotFormat, name);
  TERCET_TRY(preamble);
  if (!*preamble || (*preamble)->subject != guest.value) return SnapshotLayout{};

  SnapshotLayout scanned{.end = Preamble::kSize, .chain = (*preamble)->chain};
  SnapshotLayout sealed;
  Bytes last_seal;
  while (true) {
    const auto bytes = read_block(*file, scanned.end, *size);
    TERCET_TRY(bytes);
    const std::optional<Block> block = parse_block(*bytes, scanned.chain);
    const std::optional<Record> record = block ? decode<Record>(block->payload) : std::nullopt;
    if (!record) break;
    scanned.end += block->size();
    scanned.chain = block->chain;
    if (const auto* piece = std::get_if<Piece>(&*record)) {
      take_in(scanned, *piece);
      continue;
    }
    sealed.pages.insert(sealed.pages.end(), scanned.pages.begin(), scanned.pages.end());
    scanned.pages.clear();
    sealed = {file,          scanned.end,
              scanned.chain, std::get<Checkpoint>(*record),
              scanned.core,  std::move(sealed.pages)};
    last_seal = *bytes;
  }
  if (!sealed.file) return sealed;

  // The seal, or the file's name, may be in the page cache alone: see WriteAheadLog::settle_tail.
  TERCET_TRY(file->truncate(sealed.end));
  TERCET_TRY(file->write(sealed.end - last_seal.size(), last_seal));
  TERCET_TRY(file->sync());
  TERCET_TRY(disk.sync_names());
  sealed.forget_dead_pages();
  return sealed;
}

Result<> SnapshotLayout::append(const Delta& delta) {
  if (delta.data.size() != delta.pages.size() * kPageSize) {
    return fail("a delta names {} pages and holds {} bytes", delta.pages.size(), delta.data.size());
  }
  if (!delta.core.empty()) {
    const Piece piece{static_cast<uint32_t>(delta.core.size()), checksum(delta.core)};
    TERCET_TRY(write_piece(*this, piece, delta.core));
  }
  for (size_t first = 0; first < delta.pages.size(); first += kPagesPerPiece) {
    const ByteView content =
        ByteView(delta.data).substr(first * kPageSize, kPagesPerPiece * kPageSize);
    Piece piece;
    for (size_t at = 0; at < content.size(); at += kPageSize) {
      piece.pages.push_back(
          {delta.pages[first + at / kPageSize], checksum_of_page(content.substr(at, kPageSize))});
    }
    const bool has_zeros = std::ranges::count(piece.pages, kZeros, &PageEntry::checksum) > 0;
    TERCET_TRY(
        write_piece(*this, piece, has_zeros ? ByteView(without_zeros(piece, content)) : content));
  }
  return {};
}

Result<> SnapshotLayout::append_all_of(const SnapshotLayout& other) {
  if (other.core.size > 0) {
    const auto content = other.read_core();
    TERCET_TRY(content);
    const Piece piece{static_cast<uint32_t>(other.core.size), other.core.checksum};
    TERCET_TRY(write_piece(*this, piece, *content));
  }
  for (std::span rest(other.pages); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kPagesPerPiece));
    rest = rest.subspan(some.size());
    const auto content = other.read_pages(some);
    TERCET_TRY(content);
    Piece piece;
    for (const StoredPage& page : some) piece.pages.push_back({page.id, page.checksum});
    TERCET_TRY(write_piece(*this, piece, *content));
  }
  return {};
}

Result<> SnapshotLayout::seal(const Checkpoint& sealed) {
  checkpoint = sealed;
  forget_dead_pages();
  return write_record(*this, sealed);
}

void SnapshotLayout::forget_dead_pages() {
  absl::flat_hash_set<PageId> newer;
  newer.reserve(pages.size());
  auto kept = pages.rbegin();
  for (auto page = pages.rbegin(); page != pages.rend(); ++page) {
    if (newer.insert(page->id).second && page->checksum != kZeros) *kept++ = *page;
  }
  pages.erase(pages.begin(), kept.base());
}

void SnapshotLayout::forget_replaced_in(const SnapshotLayout& newer) {
  absl::flat_hash_set<PageId> replaced(newer.pages.size());
  for (const StoredPage& page : newer.pages) replaced.insert(page.id);
  std::erase_if(pages, [&](const StoredPage& page) { return replaced.contains(page.id); });
  if (newer.core.size > 0) core = {};
}

Result<Bytes> SnapshotLayout::read_core() const {
  Bytes content(core.size, '\0');
  TERCET_TRY(file->read(core.offset, content));
  return content;
}

Result<Bytes> SnapshotLayout::read_pages(std::span<const StoredPage> wanted) const {
  Bytes content(wanted.size() * kPageSize, '\0');
  for (size_t first = 0, last = 0; first < wanted.size(); first = ++last) {
    while (last + 1 < wanted.size() && wanted[last + 1].offset == wanted[last].offset + kPageSize) {
      ++last;
    }
    const auto run = std::span(content).subspan(first * kPageSize, (last - first + 1) * kPageSize);
    TERCET_TRY(file->read(wanted[first].offset, run));
  }
  return content;
}

}  // namespace tercet::storage
