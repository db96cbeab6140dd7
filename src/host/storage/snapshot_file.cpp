#include "host/storage/snapshot_file.h"

#include <algorithm>
#include <array>

#include "common/base/codec.h"
#include "common/base/format_rules.h"
#include "common/base/hash.h"
#include "host/storage/file_name.h"

namespace tercet::storage {
namespace {

// A supplier encrypts and sends what it reads on its loop, which must not be late for a tick.
constexpr size_t kPagesPerRead = 32;

constexpr std::string_view kCurrent = "snapshot";
constexpr std::array<std::string_view, SnapshotWriter::kTracks> kIncoming = {"incoming", "rival"};
constexpr std::string_view kEncrypting = "encrypting";
constexpr std::array kPrefixes = {kCurrent, kColdPagesPrefix, kIncoming[0], kIncoming[1],
                                  kEncrypting};

// Until a state has this format, its host may go back to a release that cannot read patches.
constexpr format_rules::Rule kHasPatches{Format::kSixth};

constexpr uint32_t kSlotsPerScrub = 64;

// A page that the snapshot needs, as levels[depth][at] of its layout.
struct NeededPage {
  StoredPage page;
  size_t depth = 0;
  size_t at = 0;
};

// Those in the slots that one step checks. Sets `next_slot` to the first one beyond.
std::vector<NeededPage> places_from(const SnapshotLayout& layout, uint32_t first_slot,
                                    std::optional<uint32_t>& next_slot) {
  std::vector<NeededPage> places;
  for (size_t depth = 0; depth < layout.levels.size(); ++depth) {
    for (size_t at = 0; at < layout.levels[depth].size(); ++at) {
      const StoredPage& page = layout.levels[depth][at];
      if (page.slot < first_slot) continue;
      if (page.slot - first_slot < kSlotsPerScrub) {
        places.push_back({page, depth, at});
      } else if (!next_slot || page.slot < *next_slot) {
        next_slot = page.slot;
      }
    }
  }
  std::ranges::sort(places, {}, [](const NeededPage& place) { return place.page.slot; });
  return places;
}

// Empty if they cannot be read.
Bytes look_at(File& file, SnapshotFile::Look look, uint64_t first_slot, size_t slots = 1) {
  Bytes content(slots * kPageSize, '\0');
  const uint64_t offset = first_slot * kPageSize;
  const bool at_disk = look == SnapshotFile::Look::kAtDisk;
  return (at_disk ? file.reread(offset, content) : file.read(offset, content)) ? content : Bytes();
}

}  // namespace

Result<std::optional<Delta>> SnapshotReader::next() {
  Delta piece;
  if (!std::exchange(core_read_, true)) {
    auto core = read(layout_->core());
    TERCET_TRY(core);
    piece.core = std::move(*core);
    piece.core.resize(core_size());
  }

  const std::span rest = layout_->pages().subspan(pages_read_);
  if (rest.empty() && piece.core.empty()) return std::nullopt;
  const std::span pages = rest.first(std::min(rest.size(), kPagesPerRead));
  auto data = read(pages);
  TERCET_TRY(data);
  piece.data = std::move(*data);
  for (const StoredPage& page : pages) piece.pages.push_back(page.id);
  pages_read_ += pages.size();
  return piece;
}

std::optional<Format> SnapshotReader::read_format() const {
  if (core_size() == 0) return std::nullopt;
  return decode<Format>(read(layout_->core().first(1)).value_or("").substr(0, 1));
}

Result<Bytes> SnapshotReader::read(std::span<const StoredPage> pages) const {
  Result<Bytes> content = stand_ins_.empty() ? layout_->read(pages) : read_with_stand_ins(pages);
  for (size_t at = 0; seen_ && content && at < pages.size(); ++at) {
    seen_->note(pages[at].slot, ByteView(*content).substr(at * kPageSize, kPageSize));
  }
  return content;
}

Result<Bytes> SnapshotReader::read_with_stand_ins(std::span<const StoredPage> pages) const {
  Bytes content;
  for (const StoredPage& page : pages) {
    if (const auto found = stand_ins_.find(page.slot); found != stand_ins_.end()) {
      content += found->second;
    } else {
      TERCET_TRY(layout_->read({&page, 1}).map([&](const Bytes& own) { content += own; }));
    }
  }
  return content;
}

Bytes SnapshotReader::find(std::span<const StoredPage> wanted) const {
  Bytes found;
  for (const StoredPage& each : wanted) {
    for (const std::span pages : {layout_->pages(), layout_->core()}) {
      const auto own = std::ranges::lower_bound(pages, each.id, {}, &StoredPage::id);
      if (own == pages.end() || own->id != each.id || own->checksum != each.checksum) continue;
      found += layout_->read({&*own, 1}).value_or("");
      break;
    }
  }
  return found;
}

SnapshotFile::SnapshotFile(Disk& disk, SnapshotLayout layout)
    : disk_(disk),
      layout_(std::make_shared<SnapshotLayout>(std::move(layout))),
      is_proven_(std::ranges::all_of(layout_->levels[0], [this](const StoredPage& page) {
        return layout_->secret_checksums->knows(page.slot);
      })) {}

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

Result<std::unique_ptr<SnapshotFile>> SnapshotFile::open(Disk& disk, GuestId guest, SharedKey key) {
  auto layout = SnapshotLayout::open(disk, file_name(kCurrent, guest.value), guest, std::move(key));
  TERCET_TRY(layout);
  return std::unique_ptr<SnapshotFile>(new SnapshotFile(disk, std::move(*layout)));
}

void SnapshotFile::keep_cold_pages_in(cold::PageFile& pages) {
  if (layout_->root.cold.ref.hash.is_zero()) return;
  SnapshotLayout layout = *layout_;
  pages.expect_size(layout.root.cold.file_size);
  layout.cold = pages.pin(layout.root.cold.ref);
  layout_ = std::make_shared<SnapshotLayout>(std::move(layout));
}

Result<> SnapshotFile::stage(std::span<const Delta> deltas) {
  if (!draft_) {
    may_patch_ = may_patch_ || kHasPatches(read()->read_format().value_or(kOldestFormat));
    draft_.emplace(layout_);
    std::erase_if(earlier_, [](const auto& layout) { return layout.expired(); });
    for (const auto& earlier : earlier_) {
      if (const SharedLayout layout = earlier.lock()) draft_->keep_clear_of(*layout);
    }
  }
  draft_->allow_patches(may_patch_ && !is_damaged() && !is_doubted_);
  for (const Delta& delta : deltas) TERCET_TRY(draft_->add(delta));
  return {};
}

Result<> SnapshotFile::advance(const Checkpoint& next, std::span<const Delta> deltas,
                               const cold::SharedVersion& cold) {
  TERCET_TRY(stage(deltas));
  auto sealed = std::exchange(draft_, std::nullopt)->seal(next, cold);
  TERCET_TRY(sealed);
  const bool is_new_file = layout_->root.number == 0;
  if (is_new_file) TERCET_TRY(disk_.sync_names());
  earlier_.emplace_back(layout_);
  layout_ = std::make_shared<SnapshotLayout>(std::move(*sealed));
  spares_.clear();
  if (const auto before = std::exchange(damaged_, {}); !before.empty()) {
    for (const StoredPage& page : layout_->levels[0]) {
      const auto found = before.find(page.slot);
      if (found == before.end()) continue;
      damaged_[page.slot] = page;
      // It was patched before the damage was found, and what was offered is now out of date.
      if (found->second != page) offers_.erase(page.slot);
    }
  }
  forget_needless_offers();
  return {};
}

void SnapshotFile::prove(const Judge& judge) {
  SecretChecksums seen;
  SnapshotReader reader(layout_, {}, is_proven_ ? nullptr : &seen);
  const Verdict verdict = judge(reader);
  if (is_proven_ || verdict == Verdict::kUnreadable) return;
  is_doubted_ = verdict == Verdict::kNotAgreed;
  if (is_doubted_) return;
  layout_->secret_checksums->note(seen);
  is_proven_ = true;
}

// Whether the slot would give that page if it held `content`.
bool SnapshotFile::is_content_of(const StoredPage& page, ByteView content) const {
  if (content.size() != kPageSize) return false;
  Bytes patched(content);
  layout_->patches.apply(page.slot, patched);
  return checksum(patched) == page.checksum &&
         !layout_->secret_checksums->rules_out(page.slot, patched);
}

Result<SnapshotFile::Scrubbed> SnapshotFile::scrub(uint32_t first_slot, Look look) {
  Scrubbed scrubbed;
  if (checkpoint().is_genesis()) return scrubbed;
  auto own = open_pages(disk_, file_name(kCurrent, layout_->guest.value), layout_->key);
  // A lack of descriptors passes.
  if (!own) return scrubbed;
  const Result<uint64_t> named = (*own)->identity(), written = layout_->file->identity();
  if (named && written && *named != *written) {
    // Something has deleted, moved or replaced the file, which is still open here.
    TERCET_TRY(copy_to(**own));
    TERCET_TRY(go_on_in(std::move(*own), layout_->key));
    return Scrubbed{.next_slot = 0, .found_damage = true};
  }

  bool has_written = false;
  if (const Bytes root = first_slot == 0 ? layout_->root_page() : "";
      !root.empty() && look_at(**own, look, layout_->root_slot()) != root) {
    TERCET_TRY(layout_->file->write(layout_->root_slot() * kPageSize, root));
    has_written = scrubbed.found_damage = true;
  }

  const std::vector<NeededPage> places = places_from(*layout_, first_slot, scrubbed.next_slot);
  const size_t slots = places.empty() ? 0 : places.back().page.slot + 1 - first_slot;
  const Bytes all = look_at(**own, look, first_slot, slots);
  scrubbed.bytes = slots * kPageSize;
  for (const auto& [page, depth, at] : places) {
    const Bytes found = all.empty() ? look_at(**own, look, page.slot)
                                    : all.substr((page.slot - first_slot) * kPageSize, kPageSize);
    const bool was_known = damaged_.erase(page.slot) > 0;
    const bool is_in_doubt = is_doubted_ && depth == 0;
    if (is_content_of(page, found) && !is_in_doubt) continue;
    scrubbed.found_damage |= !was_known;
    if (is_in_doubt) {
      damaged_[page.slot] = page;
      continue;
    }
    // The disk and the page cache may differ, and either may be right.
    const auto spare = spares_.find(page.slot);
    Bytes content = spare != spares_.end() ? spare->second : layout_->remembered(depth, at);
    if (content.empty()) {
      content = look_at(**own, look == Look::kAtDisk ? Look::kAtCache : Look::kAtDisk, page.slot);
    }
    const Result<bool> is_mended = put_back(page, content);
    TERCET_TRY(is_mended);
    has_written |= *is_mended;
    if (*is_mended || depth > 0) continue;
    damaged_[page.slot] = page;
    if (at < layout_->root.pages) scrubbed.wanted.push_back(page.id);
  }
  if (has_written) TERCET_TRY(layout_->file->sync());
  if (!scrubbed.next_slot) forget_needless_offers();
  return scrubbed;
}

Result<> SnapshotFile::mend(const Delta& present) {
  const std::span pages = layout_->pages();
  bool has_written = false;
  for (size_t at = 0; at < present.pages.size(); ++at) {
    const auto page = std::ranges::lower_bound(pages, present.pages[at], {}, &StoredPage::id);
    if (page == pages.end() || page->id != present.pages[at]) continue;
    const ByteView content = ByteView(present.data).substr(at * kPageSize, kPageSize);
    if (!is_content_of(*page, content)) {
      keep_spare(*page);
    } else if (damaged_.erase(page->slot) > 0) {
      TERCET_TRY(put_back(*page, content));
      has_written = true;
    }
  }
  if (layout_->spare_core.empty()) {
    for (const StoredPage& page : layout_->core()) keep_spare(page);
  }
  return has_written ? layout_->file->sync() : Result<>();
}

StoredPages SnapshotFile::list_damaged(uint32_t first_slot, size_t most) const {
  StoredPages pages;
  for (auto at = damaged_.lower_bound(first_slot); at != damaged_.end() && pages.size() < most;
       ++at) {
    pages.push_back(at->second);
  }
  return pages;
}

Result<> SnapshotFile::offer(const HostId& giver, ByteView pages) {
  std::map<uint64_t, ByteView> by_checksum;
  for (; pages.size() >= kPageSize; pages.remove_prefix(kPageSize)) {
    by_checksum.emplace(checksum(pages.substr(0, kPageSize)), pages.substr(0, kPageSize));
  }
  const size_t before = damaged_.size();
  for (auto next = damaged_.begin(); next != damaged_.end();) {
    const auto at = next++;
    const auto found = by_checksum.find(at->second.checksum);
    if (found == by_checksum.end() || !is_content_of(at->second, found->second)) continue;
    std::vector<Offer>& offers = offers_[at->first];
    std::erase_if(offers, [&](const Offer& earlier) { return earlier.giver == giver; });
    if (!is_proven_ || std::ranges::count(offers, found->second, &Offer::content) == 0) {
      offers.push_back({giver, Bytes(found->second)});
      continue;
    }
    TERCET_TRY(put_back(at->second, found->second));
    offers_.erase(at->first);
    damaged_.erase(at);
  }
  return damaged_.size() < before ? layout_->file->sync() : Result<>();
}

Result<> SnapshotFile::mend_from(const HostId& giver, const Judge& judge) {
  if (damaged_.empty()) return {};
  SnapshotReader::StandIns chosen;
  for (const auto& [slot, page] : damaged_) {
    const auto found = offers_.find(slot);
    if (found == offers_.end() && is_doubted_) continue;  // It may well be sound.
    if (found == offers_.end()) return {};
    const std::vector<Offer>& offers = found->second;
    const auto own = std::ranges::find(offers, giver, &Offer::giver);
    chosen[slot] = (own != offers.end() ? *own : offers.back()).content;
  }
  SecretChecksums seen;
  SnapshotReader mended(layout_, chosen, &seen);
  if (judge(mended) != Verdict::kAgreed) return {};
  layout_->secret_checksums->note(seen);
  is_proven_ = true;
  is_doubted_ = false;
  for (const auto& [slot, content] : chosen) TERCET_TRY(put_back(damaged_.at(slot), content));
  damaged_.clear();
  offers_.clear();
  return layout_->file->sync();
}

void SnapshotFile::forget_needless_offers() {
  std::erase_if(offers_, [this](const auto& item) { return !damaged_.contains(item.first); });
}

void SnapshotFile::keep_spare(const StoredPage& page) {
  if (spares_.contains(page.slot) || damaged_.contains(page.slot)) return;
  if (auto content = layout_->read({&page, 1})) spares_[page.slot] = std::move(*content);
}

// False if that is not the page's content.
Result<bool> SnapshotFile::put_back(const StoredPage& page, ByteView content) {
  if (!is_content_of(page, content)) return false;
  TERCET_TRY(layout_->file->trickle(uint64_t{page.slot} * kPageSize, content));
  return true;
}

Result<> SnapshotFile::encrypt(const SharedKey& key) {
  if (layout_->key) return {};
  const std::string name = file_name(kEncrypting, layout_->guest.value);
  auto copy = open_pages(disk_, name, key);
  if (!copy || !copy_to(**copy)) {
    std::ignore = disk_.remove(name);
    return {};
  }
  TERCET_TRY(disk_.rename(name, file_name(kCurrent, layout_->guest.value)));
  return go_on_in(std::move(*copy), key);
}

// What cannot be read is left for the next scrub() to find.
Result<> SnapshotFile::copy_to(File& copy) const {
  const auto size = layout_->file->size();
  TERCET_TRY(size);
  TERCET_TRY(copy.truncate(0));
  for (uint64_t slot = kRootSlots; slot < *size / kPageSize; ++slot) {
    TERCET_TRY(copy.trickle(slot * kPageSize, look_at(*layout_->file, Look::kAtCache, slot)));
  }
  TERCET_TRY(copy.sync());
  if (checkpoint().is_genesis()) return {};
  TERCET_TRY(copy.write(layout_->root_slot() * kPageSize, layout_->root_page()));
  return copy.sync();
}

Result<> SnapshotFile::go_on_in(std::shared_ptr<File> copy, SharedKey key) {
  TERCET_TRY(disk_.sync_names());
  SnapshotLayout layout = *layout_;
  layout.file = std::move(copy);
  layout.key = std::move(key);
  layout_ = std::make_shared<SnapshotLayout>(std::move(layout));
  earlier_.clear();
  if (draft_) draft_->rebase(layout_);
  return {};
}

std::unique_ptr<SnapshotReader> SnapshotFile::read() const {
  return std::make_unique<SnapshotReader>(layout_);
}

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::create(Disk& disk, GuestId guest,
                                                               size_t track, const SharedKey& key) {
  const std::string name = file_name(kIncoming.at(track), guest.value);
  auto file = open_pages(disk, name, key);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  return std::unique_ptr<SnapshotWriter>(
      new SnapshotWriter(disk, name, {.file = std::move(*file), .guest = guest, .key = key}));
}

// No sync: a name that comes back is removed again.
Result<> SnapshotWriter::discard_all(Disk& disk) {
  for (const std::string_view prefix : std::span(kPrefixes).subspan(2)) {
    const auto numbers = list_numbers(disk, prefix);
    TERCET_TRY(numbers);
    for (const uint64_t number : *numbers) std::ignore = disk.remove(file_name(prefix, number));
  }
  return {};
}

void SnapshotWriter::discard() { std::ignore = disk_.remove(name_); }

Result<> SnapshotWriter::add(const Delta& piece) { return draft_.add(piece); }

Result<std::unique_ptr<SnapshotFile>> SnapshotWriter::finish(const Checkpoint& checkpoint,
                                                             const cold::SharedVersion& cold) {
  auto layout = draft_.seal(checkpoint, cold);
  TERCET_TRY(layout);
  const uint64_t guest = layout->guest.value;
  TERCET_TRY(disk_.rename(name_, file_name(kCurrent, guest)));
  TERCET_TRY(disk_.sync_names());
  return std::unique_ptr<SnapshotFile>(new SnapshotFile(disk_, std::move(*layout)));
}

}  // namespace tercet::storage
