#include "host/storage/snapshot_layout.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::storage {
namespace {

// A larger one holds inputs that wait, and is replaced when the guest has taken them.
constexpr size_t kLargestSpareCore = 1 << 20;
// In place of a slot, for a page that has become all zeros. An upgrade leaves many.
constexpr uint32_t kNowhere = 0;
// What a guest has erased still lies under its patch. So no patch outlasts this many snapshots.
constexpr uint64_t kLongestLifeOfPatch = 32;
// A page is thus written whole in the end, and patches pay only if many pages change again and
// again. They are made if the last snapshot changed so many pages, and one in so many of all.
constexpr size_t kLeastChangeForPatches = 256;
constexpr size_t kMostPagesPerChange = 8;
constexpr size_t kEntriesInRoot = 128;
constexpr size_t kEntriesInPage = kPageSize / sizeof(StoredPage);
static_assert(std::has_unique_object_representations_v<StoredPage> && kEntriesInPage == 256);

uint64_t offset_of(uint64_t slot) { return slot * kPageSize; }
size_t pages_for(size_t count, size_t per_page) { return (count + per_page - 1) / per_page; }

Bytes padded(ByteView content) {
  Bytes pages(content);
  pages.resize(pages_for(content.size(), kPageSize) * kPageSize);
  return pages;
}

// The entries that page `at` of the next level holds.
std::span<const StoredPage> entries_in(const StoredPages& level, size_t at) {
  const auto rest = std::span(level).subspan(std::min(at * kEntriesInPage, level.size()));
  return rest.first(std::min(rest.size(), kEntriesInPage));
}

Bytes page_of(std::span<const StoredPage> entries) {
  return padded({reinterpret_cast<const char*>(entries.data()), entries.size_bytes()});
}

// How many of these, from the first on, lie side by side in the file.
size_t length_of_run(std::span<const StoredPage> pages) {
  size_t length = 1;
  while (length < pages.size() && pages[length].slot == pages[0].slot + length) ++length;
  return length;
}

Result<> write_root(const SnapshotLayout& layout) {
  TERCET_TRY(layout.file->write(offset_of(layout.root_slot()), layout.root_page()));
  return layout.file->sync();
}

Result<std::optional<SnapshotRoot>> parse_root(ByteView page, const std::string& name,
                                               GuestId guest) {
  const auto preamble = parse_preamble(page, kSnapshotFormat, name);
  TERCET_TRY(preamble);
  if (!*preamble || (*preamble)->subject != guest.value) return std::nullopt;
  const auto block = parse_block(page.substr(Preamble::kSize), (*preamble)->chain);
  if (!block) return std::nullopt;
  Decoder decoder(block->payload);
  auto root = decoder.take<SnapshotRoot>();
  if (!decoder.at_end()) decoder.get(root.cold);
  if (!decoder.at_end()) decoder.get(root.patch_pages);
  return decoder.ok() && decoder.at_end() ? std::optional(std::move(root)) : std::nullopt;
}

Result<Bytes> read_slots(File& file, std::span<const StoredPage> pages) {
  Bytes content(pages.size() * kPageSize, '\0');
  for (size_t at = 0, length = 0; at < pages.size(); at += length) {
    length = length_of_run(pages.subspan(at));
    const auto run = std::span(content).subspan(at * kPageSize, length * kPageSize);
    TERCET_TRY(file.read(offset_of(pages[at].slot), run));
  }
  return content;
}

Result<Bytes> read_patched(const SnapshotLayout& layout, std::span<const StoredPage> pages) {
  Result<Bytes> content = read_slots(*layout.file, pages);
  for (size_t at = 0; content && at < pages.size(); ++at) {
    layout.patches.apply(pages[at].slot, std::span(*content).subspan(at * kPageSize, kPageSize));
  }
  return content;
}

bool is_intact(std::span<const StoredPage> pages, ByteView content) {
  for (size_t at = 0; at < pages.size(); ++at) {
    if (checksum(content.substr(at * kPageSize, kPageSize)) != pages[at].checksum) return false;
  }
  return true;
}

// The levels of a root's index. None if they are damaged, or do not fit a file of so many slots.
Result<std::vector<StoredPages>> read_index(File& file, const SnapshotRoot& root, uint64_t slots) {
  std::vector<StoredPages> none;
  std::vector<size_t> sizes = {root.pages + pages_for(root.core_size, kPageSize) +
                               root.patch_pages};
  while (sizes.back() > kEntriesInRoot) sizes.push_back(pages_for(sizes.back(), kEntriesInPage));
  if (sizes.front() > slots || sizes.back() != root.top.size()) return none;

  // Entries that shared a slot could come to outnumber the slots, and a later root would be
  // refused.
  std::vector<bool> is_used(slots);
  const auto claim_slot = [&](const StoredPage& page) {
    if (page.slot < kRootSlots || page.slot >= slots || is_used[page.slot]) return false;
    is_used[page.slot] = true;
    return true;
  };
  std::vector<StoredPages> levels(sizes.size());
  levels.back() = root.top;
  for (size_t depth = levels.size() - 1;; --depth) {
    for (const StoredPage& page : levels[depth]) {
      if (!claim_slot(page)) return none;
    }
    if (depth == 0) break;
    const Result<Bytes> content = read_slots(file, levels[depth]);
    TERCET_TRY(content);
    if (!is_intact(levels[depth], *content)) return none;
    StoredPages& below = levels[depth - 1];
    below.resize(sizes[depth - 1]);
    std::memcpy(static_cast<void*>(below.data()), content->data(), std::span(below).size_bytes());
  }
  const auto pages = std::span(levels[0]).first(root.pages);
  const auto disorder = std::ranges::adjacent_find(pages, std::greater_equal(), &StoredPage::id);
  return disorder == pages.end() ? levels : none;
}

// None if they are damaged, or are for anything but the pages of the state. `listed` is the first
// level of a sound index.
Result<std::optional<SlotPatches>> read_patches(File& file, const SnapshotRoot& root,
                                                std::span<const StoredPage> listed) {
  SlotPatches patches;
  if (root.patch_pages == 0) return patches;
  if (root.patch_pages > SlotPatches::kMostGroups) return std::nullopt;
  const std::span pages = listed.last(root.patch_pages);
  const Result<Bytes> content = read_slots(file, pages);
  TERCET_TRY(content);
  if (!is_intact(pages, *content)) return std::nullopt;

  std::vector<uint64_t> slots;
  slots.reserve(root.pages);
  for (const StoredPage& page : listed.first(root.pages)) slots.push_back(page.slot);
  std::ranges::sort(slots);
  const auto is_of_state = [&](uint64_t slot) { return std::ranges::binary_search(slots, slot); };
  ByteView rest = *content;
  for (const StoredPage& page : pages) {
    if (!patches.load(page.id, take_prefix(rest, kPageSize), is_of_state)) return std::nullopt;
  }
  return patches;
}

Result<Bytes> read_roots(File& file) {
  const auto size = file.size();
  TERCET_TRY(size);
  Bytes roots(std::min(*size, offset_of(kRootSlots)), '\0');
  TERCET_TRY(file.read(0, roots));
  roots.resize(offset_of(kRootSlots));
  return roots;
}

Result<bool> has_a_plain_root(Disk& disk, const std::string& name) {
  return disk.open(name)
      .and_then([](auto file) { return read_roots(*file); })
      .map([](const Bytes& roots) { return roots.find(kSnapshotFormat.magic) != Bytes::npos; });
}

}  // namespace

Result<std::unique_ptr<File>> open_pages(Disk& disk, const std::string& name,
                                         const SharedKey& key) {
  if (!key) return disk.open(name);
  TERCET_TRY(key->store());
  return disk.open(name).map([&](auto file) { return key->encrypt_pages_of(std::move(file)); });
}

Result<SnapshotLayout> SnapshotLayout::open(Disk& disk, const std::string& name, GuestId guest,
                                            SharedKey key) {
  const Result<bool> is_plain = key ? has_a_plain_root(disk, name) : true;
  TERCET_TRY(is_plain);
  if (*is_plain) key.reset();
  auto file = open_pages(disk, name, key);
  TERCET_TRY(file);
  SnapshotLayout layout{.file = std::move(*file), .guest = guest, .key = std::move(key)};
  const auto size = layout.file->size();
  TERCET_TRY(size);
  const Result<Bytes> roots = read_roots(*layout.file);
  TERCET_TRY(roots);
  for (uint32_t slot = 0; slot < kRootSlots; ++slot) {
    auto root = parse_root(ByteView(*roots).substr(offset_of(slot), kPageSize), name, guest);
    TERCET_TRY(root);
    const bool is_in_place = *root && (*root)->number % kRootSlots == slot;
    if (is_in_place && (*root)->number > layout.root.number) layout.root = std::move(**root);
  }
  if (layout.root.number == 0) return layout;

  auto levels = read_index(*layout.file, layout.root, *size / kPageSize);
  TERCET_TRY(levels);
  auto patches = levels->empty() ? std::optional<SlotPatches>()
                                 : read_patches(*layout.file, layout.root, levels->front());
  TERCET_TRY(patches);
  if (!*patches) {
    // A damaged snapshot counts as none, and is left as it is until another replaces it. Its number
    // is kept, so that the next root outranks it.
    layout.root = {.number = layout.root.number};
    TERCET_TRY(disk.sync_names());
    return layout;
  }
  layout.levels = std::move(*levels);
  layout.patches = std::move(**patches);
  if (layout.root.core_size <= kLargestSpareCore) {
    layout.spare_core = SharedBytes(layout.read(layout.core()).value_or(""));
  }
  // The root, or the file's name, may be in the page cache alone: see WriteAheadLog::settle_tail.
  TERCET_TRY(write_root(layout));
  TERCET_TRY(disk.sync_names());
  return layout;
}

Result<Bytes> SnapshotLayout::read(std::span<const StoredPage> wanted) const {
  Result<Bytes> content = read_patched(*this, wanted);
  if (content && !is_intact(wanted, *content)) return fail("a page of the snapshot is damaged");
  return content;
}

Bytes SnapshotLayout::root_page() const {
  Bytes blocks;
  const Chain chain = append_preamble(blocks, kSnapshotFormat, guest.value, 0);
  Bytes payload = encode(root);
  if (!root.cold.ref.hash.is_zero() || root.patch_pages > 0) encode_to(payload, root.cold);
  if (root.patch_pages > 0) encode_to(payload, root.patch_pages);
  append_block(blocks, chain, payload);
  TERCET_CHECK(blocks.size() <= kPageSize);
  return padded(blocks);
}

Bytes SnapshotLayout::remembered(size_t depth, size_t at) const {
  if (depth > 0) return page_of(entries_in(levels[depth - 1], at));
  if (at >= root.pages + core().size()) return patches.page_of(levels[0][at].id);
  if (at < root.pages || spare_core.empty()) return {};
  return padded(spare_core.view().substr((at - root.pages) * kPageSize, kPageSize));
}

SnapshotDraft::SnapshotDraft(SharedLayout base)
    : base_(std::move(base)),
      next_slot_(kRootSlots),
      patches_(base_->patches),
      core_(base_->core().begin(), base_->core().end()),
      core_size_(base_->root.core_size),
      spare_core_(base_->spare_core) {
  keep_clear_of(*base_);
}

void SnapshotDraft::keep_clear_of(const SnapshotLayout& layout) {
  TERCET_CHECK(layout.file == base_->file && next_slot_ == kRootSlots);
  for (const StoredPages& level : layout.levels) {
    for (const StoredPage& page : level) {
      if (page.slot >= is_taken_.size()) is_taken_.resize(2 * size_t{page.slot});
      is_taken_[page.slot] = true;
    }
  }
}

void SnapshotDraft::allow_patches(bool is_allowed) {
  const size_t least =
      std::max(kLeastChangeForPatches, base_->pages().size() / kMostPagesPerChange);
  may_patch_ = is_allowed && base_->pages_changed >= least;
}

// The groups take turns, so that each snapshot writes about as much.
bool SnapshotDraft::must_lose_its_patch(uint32_t slot) const {
  return (slot / SlotPatches::kSlotsInGroup + base_->root.number) % kLongestLifeOfPatch == 0 &&
         base_->patches.has(slot);
}

const StoredPage* SnapshotDraft::find_in_base(PageId id) const {
  const std::span pages = base_->pages();
  const auto found = std::ranges::lower_bound(pages, id, {}, &StoredPage::id);
  return found != pages.end() && found->id == id ? &*found : nullptr;
}

void SnapshotDraft::note_change(const StoredPage& page) {
  const StoredPage* in_base = find_in_base(page.id);
  const uint32_t slot_in_base = in_base ? in_base->slot : kNowhere;
  if (in_base && page.slot != slot_in_base) patches_.drop(slot_in_base);
  StoredPage& noted = changed_.try_emplace(page.id, StoredPage{.slot = kNowhere}).first->second;
  if (noted.slot != kNowhere && noted.slot != slot_in_base) freed_.insert(noted.slot);
  noted = page;
}

// A guest that rewrites whole pages should not pay for reading each. So once no page of a delta
// could be patched, only one of each further delta is tried, until that succeeds.
std::vector<bool> SnapshotDraft::patch_where_possible(const Delta& delta) {
  std::vector<bool> is_patched(delta.pages.size());
  if (!may_patch_) return is_patched;
  // Of a page that comes twice the later must count, though it is written and the earlier is not.
  const std::set<PageId> distinct(delta.pages.begin(), delta.pages.end());
  if (distinct.size() < delta.pages.size()) return is_patched;

  StoredPages tried;
  std::vector<size_t> places;
  for (size_t at = 0; at < delta.pages.size() && (tries_all_pages_ || tried.empty()); ++at) {
    const StoredPage* in_base = find_in_base(delta.pages[at]);
    if (!in_base || must_lose_its_patch(in_base->slot) || is_zero_page(&delta.data[at * kPageSize]))
      continue;
    tried.push_back(*in_base);
    places.push_back(at);
  }
  // What cannot be read is written whole, and so is no longer needed.
  const Result<Bytes> old = read_patched(*base_, tried);
  if (!old || tried.empty()) return is_patched;

  tries_all_pages_ = false;
  for (size_t each = 0; each < tried.size(); ++each) {
    const auto [id, slot, old_checksum] = tried[each];
    const ByteView before = ByteView(*old).substr(each * kPageSize, kPageSize);
    const ByteView after = ByteView(delta.data).substr(places[each] * kPageSize, kPageSize);
    if (checksum(before) != old_checksum || !patches_.patch(slot, base_->patches, before, after))
      continue;
    of_patched_.note(slot, after);
    note_change({id, slot, checksum(after)});
    is_patched[places[each]] = tries_all_pages_ = true;
  }
  return is_patched;
}

uint32_t SnapshotDraft::take_slot() {
  if (!freed_.empty()) return freed_.extract(freed_.begin()).value();
  while (next_slot_ < is_taken_.size() && is_taken_[next_slot_]) ++next_slot_;
  return next_slot_++;
}

// In slices, so that a commit of the log waits for one at most. Each slice waits in the disk's
// queue, which takes 4 ms when that is crowded. Slices of 128 KiB then paused a guest of 48 MiB for
// 1.6 s, so these are four times as large.
Result<> SnapshotDraft::write_urgently(uint64_t offset, ByteView pages) {
  constexpr size_t kSlice = 512 << 10;
  while (!pages.empty()) {
    const ByteView part = take_prefix(pages, kSlice - unpushed_);
    TERCET_TRY(base_->file->write(offset, part));
    offset += part.size();
    unpushed_ = (unpushed_ + part.size()) % kSlice;
    if (unpushed_ == 0) TERCET_TRY(base_->file->push(0, offset));
  }
  return {};
}

Result<> SnapshotDraft::write(std::span<StoredPage> pages, ByteView content) {
  for (size_t at = 0; at < pages.size(); ++at) {
    pages[at].slot = take_slot();
    const ByteView page = content.substr(at * kPageSize, kPageSize);
    pages[at].checksum = checksum(page);
    base_->secret_checksums->note(pages[at].slot, page);
  }
  for (size_t at = 0, length = 0; at < pages.size(); at += length) {
    length = length_of_run(pages.subspan(at));
    const ByteView run = content.substr(at * kPageSize, length * kPageSize);
    const uint64_t offset = offset_of(pages[at].slot);
    TERCET_TRY(is_urgent_ ? write_urgently(offset, run) : base_->file->trickle(offset, run));
  }
  return {};
}

Result<> SnapshotDraft::add(const Delta& delta) {
  if (delta.data.size() != delta.pages.size() * kPageSize) {
    return fail("a delta names {} pages and holds {} bytes", delta.pages.size(), delta.data.size());
  }
  if (!delta.core.empty()) TERCET_TRY(add_core(delta.core));
  const std::vector<bool> is_patched = patch_where_possible(delta);
  const auto needs_a_slot = [&](size_t at) {
    return !is_patched[at] && !is_zero_page(&delta.data[at * kPageSize]);
  };
  // The pages between one that needs no slot and the next are written together.
  for (size_t first = 0, end = 0; first < delta.pages.size(); first = ++end) {
    StoredPages run;
    for (; end < delta.pages.size() && needs_a_slot(end); ++end) {
      run.push_back({.id = delta.pages[end]});
    }
    TERCET_TRY(write(run, ByteView(delta.data).substr(first * kPageSize)));
    if (end < delta.pages.size() && !is_patched[end])
      run.push_back({.id = delta.pages[end], .slot = kNowhere});
    for (const StoredPage& page : run) note_change(page);
  }
  return {};
}

Result<> SnapshotDraft::add_core(ByteView core) {
  core_size_ = core.size();
  spare_core_ = SharedBytes(Bytes(core.size() <= kLargestSpareCore ? core : ""));
  if (std::exchange(has_own_core_, true)) {
    for (const StoredPage& page : core_) freed_.insert(page.slot);
  }
  core_.clear();
  for (PageId at = 0; at < pages_for(core.size(), kPageSize); ++at) core_.push_back({.id = at});
  return write(core_, padded(core));
}

// The base's pages, with the last change of each.
StoredPages SnapshotDraft::merge_pages() const {
  StoredPages changed, pages;
  for (const auto& [id, page] : changed_) changed.push_back(page);
  pages.reserve(changed.size() + base_->pages().size() + core_.size());
  std::ranges::set_union(changed, base_->pages(), std::back_inserter(pages), {}, &StoredPage::id,
                         &StoredPage::id);
  std::erase_if(pages, [](const StoredPage& page) { return page.slot == kNowhere; });
  return pages;
}

PageSum SnapshotDraft::sum() const {
  PageSum sum = 0;
  for (const StoredPage& page : merge_pages()) sum += term_of_page(page.id, page.checksum);
  for (const StoredPage& page : core_) sum += term_of_core_page(core_size_, page.id, page.checksum);
  return sum;
}

// Of the pages that have not changed. A damaged one stays where it is, for the scrubber to find.
Result<> SnapshotDraft::write_out_old_patches() {
  if (base_->patch_pages().empty()) return {};
  for (StoredPage page : base_->pages()) {
    if (!must_lose_its_patch(page.slot) || changed_.contains(page.id)) continue;
    const Result<Bytes> content = base_->read({&page, 1});
    if (!content || base_->secret_checksums->rules_out(page.slot, *content)) continue;
    TERCET_TRY(write({&page, 1}, *content));
    note_change(page);
  }
  return {};
}

// Returns the entries of all the pages of patches. One that has not changed stays where it is.
Result<StoredPages> SnapshotDraft::write_patches() {
  const std::span old = base_->patch_pages();
  StoredPages kept, changed, all;
  Bytes content;
  for (const uint32_t group : patches_.groups()) {
    const auto found = std::ranges::lower_bound(old, group, {}, &StoredPage::id);
    if (patches_.is_same_in(base_->patches, group)) {
      kept.push_back(*found);
    } else {
      changed.push_back({.id = group});
      content += patches_.page_of(group);
    }
  }
  TERCET_TRY(write(changed, content));
  std::ranges::merge(kept, changed, std::back_inserter(all), {}, &StoredPage::id, &StoredPage::id);
  return all;
}

// Returns the level above it.
Result<StoredPages> SnapshotDraft::write_level(const StoredPages& level, size_t depth) {
  StoredPages above;
  for (PageId at = 0; at < pages_for(level.size(), kEntriesInPage); ++at) {
    const std::span entries = entries_in(level, at);
    if (depth + 1 < base_->levels.size() &&
        std::ranges::equal(entries, entries_in(base_->levels[depth], at))) {
      above.push_back(base_->levels[depth + 1][at]);
      continue;
    }
    above.push_back({.id = at});
    TERCET_TRY(write(std::span(above).last(1), page_of(entries)));
  }
  return above;
}

Result<SnapshotLayout> SnapshotDraft::seal(const Checkpoint& checkpoint,
                                           const cold::SharedVersion& cold) {
  const size_t pages_changed = changed_.size();
  TERCET_TRY(write_out_old_patches());
  SnapshotLayout next{.file = base_->file,
                      .guest = base_->guest,
                      .key = base_->key,
                      .patches = patches_,
                      .pages_changed = pages_changed,
                      .spare_core = spare_core_,
                      .secret_checksums = base_->secret_checksums};
  StoredPages& all = next.levels[0] = merge_pages();
  next.root = {base_->root.number + 1, checkpoint, core_size_, static_cast<uint32_t>(all.size())};
  // Only a forged root has the last number. Counting then begins again, and that root must go.
  const bool wraps = next.root.number == 0;
  if (wraps) next.root.number = kRootSlots;
  all.insert(all.end(), core_.begin(), core_.end());
  const Result<StoredPages> patch_pages = write_patches();
  TERCET_TRY(patch_pages);
  all.insert(all.end(), patch_pages->begin(), patch_pages->end());
  next.root.patch_pages = patch_pages->size();
  while (next.levels.back().size() > kEntriesInRoot) {
    auto above = write_level(next.levels.back(), next.levels.size() - 1);
    TERCET_TRY(above);
    next.levels.push_back(std::move(*above));
  }
  next.root.top = next.levels.back();
  if (!cold::root_of(cold).hash.is_zero()) {
    next.cold = cold;
    next.root.cold = {cold->root, cold->file->size()};
    TERCET_TRY(cold->file->sync());
  }
  TERCET_TRY(next.file->sync());
  TERCET_TRY(write_root(next));
  next.secret_checksums->note(of_patched_);
  if (wraps) {
    TERCET_TRY(next.file->write(offset_of(base_->root_slot()), Bytes(kPageSize, '\0')));
    TERCET_TRY(next.file->sync());
  }
  return next;
}

}  // namespace tercet::storage
