#include "guest/keys/memories.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/spec/replica_memory.h"
#include "guest/files/volume.h"
#include "guest/keys/key_table.h"

namespace tercet::replica {
namespace {

// Each memory has room among the page ids for the most that any upgrade could ask.
constexpr size_t kSpan = size_t{Memories::kMaxGuestMebibytes} << 20;
constexpr PageId kFirstKeyPage = kSpan / kPageSize;
constexpr PageId kFirstHistoryPage = 2 * kFirstKeyPage;
constexpr PageId kFirstFilePage = 3 * kFirstKeyPage;
constexpr PageId kFirstUndoPage = 8 * kFirstKeyPage;
constexpr size_t kUndoSpan = 4 * kSpan;
constexpr PageId kFirstDrainingPage = 12 * kFirstKeyPage;
constexpr PageId kFirstFeedPage = 13 * kFirstKeyPage;

// The last two parts count only while those memories are in use, since earlier formats lack them.
Digest strong_digest(ByteView parts) {
  static const Bytes of_empty_memory = memory::PageTree().root({});
  for (int left = 2; left > 0 && parts.ends_with(of_empty_memory); --left)
    parts.remove_suffix(of_empty_memory.size());
  Digest digest;
  std::memcpy(static_cast<void*>(&digest), sha256(parts).data(), sizeof digest);
  return digest;
}

}  // namespace

static_assert(files::Volume::memory_for(1) <= ReplicaMemory::kFilePagesPerMib);

Result<Memories> Memories::reserve(const GuestSpec& spec) {
  const memory::PageHasher hasher(spec.seed);
  auto guest = memory::PagedMemory::reserve(ReplicaMemory(spec).guest, 0, hasher, kSpan);
  TERCET_TRY(guest);
  TERCET_TRY((*guest)->reserve_for_masking());  // While it has no page to move.
  auto keys =
      memory::PagedMemory::reserve(KeyTable::memory_for(spec), kFirstKeyPage, hasher, kSpan);
  TERCET_TRY(keys);
  auto history =
      memory::PagedMemory::reserve(KeyHistory::memory_for(spec), kFirstHistoryPage, hasher, kSpan);
  TERCET_TRY(history);
  auto files = memory::PagedMemory::reserve(files::Volume::memory_for(spec.data_mib),
                                            kFirstFilePage, hasher, kSpan);
  TERCET_TRY(files);
  (*files)->own_cold_pages(nullptr);
  auto undo =
      memory::PagedMemory::reserve(ReplicaMemory(spec).undo(), kFirstUndoPage, hasher, kUndoSpan);
  TERCET_TRY(undo);
  auto draining = memory::PagedMemory::reserve(kPageSize, kFirstDrainingPage, hasher, kSpan);
  TERCET_TRY(draining);
  auto feed = memory::PagedMemory::reserve(kPageSize, kFirstFeedPage, hasher, kSpan);
  TERCET_TRY(feed);
  return Memories{hasher,
                  std::move(*guest),
                  std::move(*keys),
                  std::move(*history),
                  std::move(*files),
                  std::move(*undo),
                  std::move(*draining),
                  std::move(*feed)};
}

Result<> Memories::prepare_process(const GuestSpec& spec) const {
  // The files may lie where only another revision's quota reaches.
  constexpr size_t kPerMib = files::Volume::memory_for(1);
  const size_t mib = std::max<size_t>(data_mib_in_memory(spec.data_mib),
                                      (files->extent() + kPerMib - 1) / kPerMib);
  TERCET_TRY(files->set_capacity(mib * kPerMib));
  files->grow_to(files->extent());
  guest->forget_size();
  return guest->set_capacity(ReplicaMemory(spec).guest);
}

// The records stay where a higher limit put them.
Result<> Memories::make_room_for_keys(const GuestSpec& spec, size_t in_use,
                                      size_t history_in_use) const {
  TERCET_TRY(key_history->set_capacity(
      std::max({key_history->capacity(), KeyHistory::memory_for(spec), history_in_use})));
  TERCET_TRY(keys->set_capacity(std::max({keys->capacity(), KeyTable::memory_for(spec), in_use})));
  // A queue is read before its partner is there, and its blocks may lie behind that one's.
  key_history->grow_to(history_in_use);
  keys->grow_to(in_use);
  return {};
}

void Memories::discard_free_blocks() const {
  const files::Volume volume(*files);
  const size_t pages = files->size() / kPageSize;
  for (size_t first = 0, end = 0; first < pages; first = ++end) {
    while (end < pages && !volume.is_in_use(end)) ++end;
    files->discard(first * kPageSize, end * kPageSize);
  }
}

ByteView Memories::file_page(PageId page) const {
  using memory::PagedMemory;
  if (PagedMemory::is_cold(page)) return files->cold().read(page - PagedMemory::kFirstColdPage);
  const size_t offset = size_t{page - kFirstFilePage} * kPageSize;
  return files->contains(offset, kPageSize) ? files->read(offset, kPageSize) : ByteView();
}

Result<> Memories::apply(const Delta& delta) {
  size_t taken = 0;
  for (memory::PagedMemory* memory : all()) {
    const auto pages = memory->apply(delta);
    TERCET_TRY(pages);
    taken += *pages;
  }
  if (taken != delta.pages.size()) {
    return fail("the snapshot has a page that is outside the guest's memories");
  }
  return {};
}

PageSum Memories::sum(ByteView core) const {
  PageSum sum = sum_of_core(core);
  for (const memory::PagedMemory* memory : all()) sum += memory->sum();
  return sum;
}

Digest Memories::hash(ByteView core) const {
  Bytes parts = sha256(core);
  for (memory::PagedMemory* memory : all()) parts += memory->strong_hash();
  return strong_digest(parts);
}

bool StateHasher::add(const Delta& piece) {
  static constexpr std::array<PageId, 7> kFirstPages = {0,
                                                        kFirstKeyPage,
                                                        kFirstHistoryPage,
                                                        kFirstFilePage,
                                                        kFirstUndoPage,
                                                        kFirstDrainingPage,
                                                        kFirstFeedPage};
  if (!piece.core.empty()) core_ = piece.core;
  for (size_t at = 0; at < piece.pages.size(); ++at) {
    const auto first = std::ranges::upper_bound(kFirstPages, piece.pages[at]) - 1;
    const size_t page = piece.pages[at] - *first;
    if (page >= (*first == kFirstUndoPage ? kUndoSpan : kSpan) / kPageSize) return false;
    auto& [tree, leaves] = memories_.at(first - kFirstPages.begin());
    if (page >= leaves.size()) leaves.resize(page + 1);
    leaves[page] = tree.leaf_of(&piece.data.at(at * kPageSize));
    tree.note_change(page);
  }
  return true;
}

Digest StateHasher::finish() {
  Bytes parts = sha256(core_);
  for (auto& [tree, leaves] : memories_) parts += tree.root(leaves);
  return strong_digest(parts);
}

}  // namespace tercet::replica
