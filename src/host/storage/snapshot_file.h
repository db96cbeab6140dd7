// One replica's newest agreed checkpoint on disk. snapshot_layout.h says how it is kept.
// Calls block, and one thread at a time may use each object.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/base/result.h"
#include "common/model/snapshot.h"
#include "common/runtime/disk.h"
#include "host/storage/snapshot_layout.h"

namespace tercet::storage {

// Reads one checkpoint, whatever happens to its SnapshotFile meanwhile, on any thread.
class SnapshotReader {
 public:
  explicit SnapshotReader(SharedLayout layout) : layout_(std::move(layout)) {}

  const Checkpoint& checkpoint() const { return layout_->root.checkpoint; }
  size_t core_size() const { return layout_->root.core_size; }
  uint64_t size() const { return layout_->live_bytes(); }
  std::span<const StoredPage> pages() const { return layout_->pages(); }
  // The next piece: up to 128 KiB of pages, and in the first the core. Empty after the last. Each
  // page comes once, and one of zeros not at all.
  Result<std::optional<Delta>> next();
  // Those pages of the state or the core that have these ids and checksums, and are sound.
  Bytes find(std::span<const StoredPage> wanted) const;

 private:
  SharedLayout layout_;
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
  static Result<std::unique_ptr<SnapshotFile>> open(Disk& disk, GuestId guest);

  const Checkpoint& checkpoint() const { return layout_->root.checkpoint; }

  // Writes a part of the way to the next checkpoint. It counts for nothing until advance().
  Result<> stage(std::span<const Delta> deltas);
  // Of checkpoint() with what was staged applied. Only after stage().
  PageSum staged_sum() const { return draft_->sum(); }
  void forget_staged() { draft_.reset(); }
  // Durably moves on to `next`, which is checkpoint() with what was staged and then `deltas`
  // applied. After a failure of either call, the file must be opened again.
  Result<> advance(const Checkpoint& next, std::span<const Delta> deltas);

  // Does no I/O.
  std::unique_ptr<SnapshotReader> read() const;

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
  // Takes any of these pages that has the checksum of a damaged one.
  Result<> mend_from(ByteView pages);
  // Something that scrub() found has been neither mended, nor replaced by a later checkpoint.
  bool is_damaged() const { return !damaged_.empty(); }

 private:
  friend class SnapshotWriter;

  SnapshotFile(Disk& disk, SnapshotLayout layout);

  void keep_spare(const StoredPage& page);
  Result<> copy_to(std::shared_ptr<File> named);
  Result<bool> put_back(const StoredPage& page, ByteView content);

  Disk& disk_;
  SharedLayout layout_;
  std::vector<std::weak_ptr<const SnapshotLayout>> earlier_;  // Readers may still hold these.
  std::optional<SnapshotDraft> draft_;
  std::map<uint32_t, StoredPage> damaged_;  // By slot,
  std::map<uint32_t, Bytes> spares_;        // like these.
};

// Writes a snapshot that comes from another host. The old file stands until finish() succeeds.
// Creating a writer ends any earlier one of that guest and track, and finish() ends its old
// SnapshotFile: neither may be in use then, or be used afterwards.
class SnapshotWriter {
 public:
  // So many can be on their way at once.
  static constexpr size_t kTracks = 2;

  static Result<std::unique_ptr<SnapshotWriter>> create(Disk& disk, GuestId guest,
                                                        size_t track = 0);

  Result<> add(const Delta& piece);
  PageSum sum() const { return draft_.sum(); }
  Result<std::unique_ptr<SnapshotFile>> finish(const Checkpoint& checkpoint);
  // In place of finish(). What cannot be removed goes with the guest, or with the next writer.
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
