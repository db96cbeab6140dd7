// One replica's newest agreed checkpoint on disk. snapshot_layout.h says how it is kept.
// Calls block, and one thread at a time may use each object.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/base/format.h"
#include "common/base/result.h"
#include "common/model/snapshot.h"
#include "common/runtime/disk.h"
#include "host/storage/snapshot_layout.h"

namespace tercet::storage {

// Of the file that has a guest's cold pages.
constexpr std::string_view kColdPagesPrefix = "pages";

// Reads one checkpoint, whatever happens to its SnapshotFile meanwhile, on any thread.
class SnapshotReader {
 public:
  // By slot: what next() gives in place of the file's content.
  using StandIns = std::map<uint32_t, ByteView>;

  // What next() gives is noted in `seen`, unless that is null.
  explicit SnapshotReader(SharedLayout layout, StandIns stand_ins = {},
                          SecretChecksums* seen = nullptr)
      : layout_(std::move(layout)), stand_ins_(std::move(stand_ins)), seen_(seen) {}

  const Checkpoint& checkpoint() const { return layout_->root.checkpoint; }
  size_t core_size() const { return layout_->root.core_size; }
  uint64_t size() const { return layout_->live_bytes(); }
  std::span<const StoredPage> pages() const { return layout_->pages(); }
  // next() gives none of these. Null if there are none.
  const cold::SharedVersion& cold() const { return layout_->cold; }
  // That of the state, with which its core begins. Empty for genesis, or if that page is damaged.
  std::optional<Format> read_format() const;
  // The next piece: up to 128 KiB of pages, and in the first the core. Empty after the last. Each
  // page comes once, and one of zeros not at all.
  Result<std::optional<Delta>> next();
  // Those pages of the state or the core that have these ids and checksums, and are sound.
  Bytes find(std::span<const StoredPage> wanted) const;

 private:
  Result<Bytes> read(std::span<const StoredPage> pages) const;
  Result<Bytes> read_with_stand_ins(std::span<const StoredPage> pages) const;

  SharedLayout layout_;
  StandIns stand_ins_;
  SecretChecksums* seen_;
  bool core_read_ = false;
  size_t pages_read_ = 0;
};

class SnapshotFile {
 public:
  // The guests that have a file here, whole or not.
  static Result<std::vector<GuestId>> list(Disk& disk);
  static Result<> remove(Disk& disk, GuestId guest);

  // Finds the last checkpoint that is whole: genesis if there is none. Reads only the index.
  // No reader from an earlier opening of the same file may be left.
  static Result<std::unique_ptr<SnapshotFile>> open(Disk& disk, GuestId guest,
                                                    SharedKey key = nullptr);
  // After open(), and before `pages` is used.
  void keep_cold_pages_in(cold::PageFile& pages);
  // Replaces a file that has no key by an encrypted copy. If the copy cannot be written, as on a
  // full disk, the file stays as it is.
  Result<> encrypt(const SharedKey& key);

  const Checkpoint& checkpoint() const { return layout_->root.checkpoint; }

  // Writes a part of the way to the next checkpoint. It counts for nothing until advance().
  Result<> stage(std::span<const Delta> deltas);
  // Of checkpoint() with what was staged applied. Only after stage().
  PageSum staged_sum() const { return draft_->sum(); }
  void forget_staged() { draft_.reset(); }
  // Durably moves on to `next`, which is checkpoint() with what was staged and then `deltas`
  // applied. After a failure of either call, the file must be opened again.
  Result<> advance(const Checkpoint& next, std::span<const Delta> deltas,
                   const cold::SharedVersion& cold = nullptr);

  // Does no I/O.
  std::unique_ptr<SnapshotReader> read() const;

  // What reading a whole snapshot has shown.
  enum class Verdict {
    kUnreadable,
    kAgreed,
    kNotAgreed,  // Though each page has its checksum.
  };
  using Judge = std::function<Verdict(SnapshotReader&)>;
  // Whether its pages have SecretChecksums. Those of a file that was opened get them from prove().
  bool is_proven() const { return is_proven_; }
  // If the snapshot is not the agreed one, nothing says which page is wrong. So scrub() then takes
  // all for damaged, until mend_from() has succeeded.
  void prove(const Judge& judge);

  // A reader reads through the page cache, and a restart may have to read the disk itself.
  enum class Look { kAtDisk, kAtCache };
  struct Scrubbed {
    std::optional<uint32_t> next_slot;  // Empty at the end of the file.
    uint64_t bytes = 0;
    bool found_damage = false;   // That was not known before.
    std::vector<PageId> wanted;  // Damaged pages of the state, for mend().
  };
  // Checks the next 256 KiB of the snapshot, and mends what it can by itself. It fails only if a
  // write does, and the file must then be opened again.
  Result<Scrubbed> scrub(uint32_t first_slot, Look look);
  // Takes those of these pages that are damaged here, and have not changed since checkpoint().
  // Of those that have changed it keeps the file's version in memory, and so too a large core,
  // until the next checkpoint: nothing else could give them again.
  Result<> mend(const Delta& present);
  // The first of those that scrub() could not mend, by slot.
  StoredPages list_damaged(uint32_t first_slot, size_t most) const;
  // Another host's word for the damaged pages that have these pages' checksums. It can forge one,
  // so a page is written only if a second host has offered the same, and is else kept in memory.
  // So it is if the file is not proven, for both hosts may have a later version of that page.
  Result<> offer(const HostId& giver, ByteView pages);
  // If each damaged page has an offer, writes them all, provided that `judge` accepts the whole
  // snapshot that they would make. Where offers differ, it tries those of `giver`.
  Result<> mend_from(const HostId& giver, const Judge& judge);
  // Something that scrub() found has been neither mended, nor replaced by a later checkpoint.
  bool is_damaged() const { return !damaged_.empty(); }

 private:
  friend class SnapshotWriter;

  struct Offer {
    HostId giver;
    Bytes content;
  };

  SnapshotFile(Disk& disk, SnapshotLayout layout);

  bool is_content_of(const StoredPage& page, ByteView content) const;
  void forget_needless_offers();
  void keep_spare(const StoredPage& page);
  Result<> copy_to(File& copy) const;
  Result<> go_on_in(std::shared_ptr<File> copy, SharedKey key);
  Result<bool> put_back(const StoredPage& page, ByteView content);

  Disk& disk_;
  SharedLayout layout_;
  std::vector<std::weak_ptr<const SnapshotLayout>> earlier_;  // Readers may still hold these.
  std::optional<SnapshotDraft> draft_;
  bool may_patch_ = false;  // A state's format only rises.
  bool is_proven_;
  bool is_doubted_ = false;                        // See prove().
  std::map<uint32_t, StoredPage> damaged_;         // By slot,
  std::map<uint32_t, Bytes> spares_;               // like these.
  std::map<uint32_t, std::vector<Offer>> offers_;  // Likewise. One for each giver, oldest first.
};

// Writes a snapshot that comes from another host. The old file stands until finish() succeeds.
// Creating a writer ends any earlier one of that guest and track, and finish() ends its old
// SnapshotFile: neither may be in use then, or be used afterwards.
class SnapshotWriter {
 public:
  // So many can be on their way at once.
  static constexpr size_t kTracks = 2;

  static Result<std::unique_ptr<SnapshotWriter>> create(Disk& disk, GuestId guest, size_t track = 0,
                                                        const SharedKey& key = nullptr);
  // What a crash has left of any guest's. Only while there is no writer.
  static Result<> discard_all(Disk& disk);

  void set_urgent(bool is_urgent) { draft_.set_urgent(is_urgent); }
  Result<> add(const Delta& piece);
  PageSum sum() const { return draft_.sum(); }
  Result<std::unique_ptr<SnapshotFile>> finish(const Checkpoint& checkpoint,
                                               const cold::SharedVersion& cold = nullptr);
  // In place of finish(). What cannot be removed goes with the guest, or at the next start.
  void discard();

 private:
  SnapshotWriter(Disk& disk, std::string name, SnapshotLayout empty)
      : disk_(disk),
        name_(std::move(name)),
        draft_(std::make_shared<SnapshotLayout>(std::move(empty))) {}

  Disk& disk_;
  const std::string name_;
  SnapshotDraft draft_;
};

}  // namespace tercet::storage
