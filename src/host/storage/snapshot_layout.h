// Where the pages of one snapshot lie in its file. This is the inside of snapshot_file.h.
//
// The problem: a busy guest changes 2 MiB of its 150 every second or two. A file to which those are
// appended has to be compacted now and then, and the old one deleted. Both hold up the log, which
// shares the disk, for tens of milliseconds. So the file is a row of *slots* of one page each, and
// a new page goes to a slot that no snapshot uses any more. Nothing is copied or deleted.
//
//   slot 0, 1     the roots of the last two snapshots, written in turn
//   slot 2, ...   pages of the state, of the core, of patches and of the index, in any order
//
// A page of the state that has changed in a few words only may keep its slot: see slot_patches.h.
//
// The index lists each page with its slot and its checksum. A root holds up to 128 such entries. A
// longer list is stored in pages of 256, which are listed in turn, until the list fits. A page of
// the index that has not changed stays where it is.
//
// Invariants:
//
//   1. No slot is written while the newest root, or any reader, can reach it, except to put back
//      the very bytes that it should hold, but for the words that its patch covers.
//   2. All that a root reaches is durable before the root is written.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/model/page_sum.h"
#include "common/model/snapshot.h"
#include "common/runtime/disk.h"
#include "guest/cold/page_file.h"
#include "host/storage/block.h"
#include "host/storage/replica_key.h"
#include "host/storage/secret_checksums.h"
#include "host/storage/slot_patches.h"

namespace tercet::storage {

constexpr FileKind kSnapshotFormat{"TercetSn", 5};
constexpr uint32_t kRootSlots = 2;

struct StoredPage {
  // Of a page of the core or the index, its position there. Of a page of patches, its group.
  PageId id = 0;
  uint32_t slot = 0;
  uint64_t checksum = 0;

  bool operator==(const StoredPage&) const = default;
  TERCET_FIELDS(id, slot, checksum)
};
using StoredPages = std::vector<StoredPage>;

// Of the cold pages that go with a snapshot, in their own file.
struct ColdRoot {
  cold::PageRef ref;
  uint64_t file_size = 0;

  TERCET_FIELDS(ref, file_size)
};

struct SnapshotRoot {
  uint64_t number = 0;  // Counts this file's snapshots.
  Checkpoint checkpoint;
  uint32_t core_size = 0;
  uint32_t pages = 0;  // Of the state.
  StoredPages top;     // The last level of the index.
  // These two are written after the others, and only as far as the last that is in use.
  ColdRoot cold;
  uint32_t patch_pages = 0;

  TERCET_FIELDS(number, checkpoint, core_size, pages, top)
};

// Opens a snapshot's file. If there is a key, that is stored first.
Result<std::unique_ptr<File>> open_pages(Disk& disk, const std::string& name, const SharedKey& key);

struct SnapshotLayout {
  // Finds the file's newest root and makes it durable. Without a whole one, it stands for genesis.
  // A file that was written without a key is opened without it.
  static Result<SnapshotLayout> open(Disk& disk, const std::string& name, GuestId guest,
                                     SharedKey key);

  // In order of their ids. A page of zeros is left out.
  std::span<const StoredPage> pages() const { return std::span(levels[0]).first(root.pages); }
  std::span<const StoredPage> core() const {
    return std::span(levels[0]).first(levels[0].size() - root.patch_pages).subspan(root.pages);
  }
  std::span<const StoredPage> patch_pages() const {
    return std::span(levels[0]).last(root.patch_pages);
  }
  uint64_t live_bytes() const { return (pages().size() + core().size()) * kPageSize; }
  // Fails if any is damaged.
  Result<Bytes> read(std::span<const StoredPage> wanted) const;
  uint32_t root_slot() const { return root.number % kRootSlots; }
  // What that slot holds.
  Bytes root_page() const;
  // What the slot of levels[depth][at] holds. Empty for a page of the state, or of a large core.
  Bytes remembered(size_t depth, size_t at) const;

  std::shared_ptr<File> file;
  GuestId guest;
  SharedKey key;  // Under which `file` encrypts.
  SnapshotRoot root;
  cold::SharedVersion cold;  // Keeps the root's cold pages. Null if there are none.
  // The first lists pages(), core() and patch_pages(). Each further one lists the pages of the one
  // before.
  std::vector<StoredPages> levels{1};
  SlotPatches patches;
  size_t pages_changed = 0;  // Since the snapshot before it. Zero if this one was found on opening.
  // Unless it is large. A replica could not give it again, for its clock has moved on.
  SharedBytes spare_core;
  // Shared by all snapshots of the file, and only for the thread that writes it.
  std::shared_ptr<SecretChecksums> secret_checksums = std::make_shared<SecretChecksums>();
};
using SharedLayout = std::shared_ptr<const SnapshotLayout>;

// The next snapshot of a file, while it is being written. A page or a core that it is given again
// frees the slots of the earlier one, so it never takes more than one state's worth.
class SnapshotDraft {
 public:
  explicit SnapshotDraft(SharedLayout base);

  // An earlier snapshot of the same file, which somebody is still reading.
  void keep_clear_of(const SnapshotLayout& layout);
  // The same snapshot as before, in a copy of the file.
  void rebase(SharedLayout base) { base_ = std::move(base); }
  // While a guest waits for it, its pages do not wait for the gaps between the log's commits.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  // A page that is patched goes on relying on its slot, so a damaged file must not allow it.
  void allow_patches(bool is_allowed);
  Result<> add(const Delta& delta);
  PageSum sum() const;
  // Durably makes it the file's snapshot.
  Result<SnapshotLayout> seal(const Checkpoint& checkpoint,
                              const cold::SharedVersion& cold = nullptr);

 private:
  uint32_t take_slot();
  void note_change(const StoredPage& page);
  const StoredPage* find_in_base(PageId id) const;
  // Says which of its pages need not be written.
  std::vector<bool> patch_where_possible(const Delta& delta);
  bool must_lose_its_patch(uint32_t slot) const;
  Result<> write_out_old_patches();
  Result<StoredPages> write_patches();
  // `content` has a page for each of `pages`, whose slots and checksums this fills in.
  Result<> write(std::span<StoredPage> pages, ByteView content);
  Result<> write_urgently(uint64_t offset, ByteView pages);
  Result<> add_core(ByteView core);
  StoredPages merge_pages() const;
  Result<StoredPages> write_level(const StoredPages& level, size_t depth);

  SharedLayout base_;
  std::vector<bool> is_taken_;  // By slot.
  uint32_t next_slot_;          // All before it are taken.
  std::set<uint32_t> freed_;    // But for these.
  std::map<PageId, StoredPage> changed_;
  SlotPatches patches_;
  SecretChecksums of_patched_;  // The base keeps its own for those slots, until the seal.
  bool may_patch_ = false;
  bool tries_all_pages_ = true;
  bool is_urgent_ = false;
  size_t unpushed_ = 0;  // Of what was written urgently.
  bool has_own_core_ = false;
  StoredPages core_;
  uint32_t core_size_;
  SharedBytes spare_core_;
};

}  // namespace tercet::storage
