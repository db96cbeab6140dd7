// One replica's newest agreed checkpoint on disk, as a chain of deltas. See docs/formats.md.
// Calls block, and one thread at a time may use each object.
#pragma once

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
  explicit SnapshotReader(std::shared_ptr<const SnapshotLayout> layout)
      : layout_(std::move(layout)) {}

  const Checkpoint& checkpoint() const { return layout_->checkpoint; }
  size_t core_size() const { return layout_->core.size; }
  bool shares_file_with(const SnapshotReader& other) const {
    return layout_->file == other.layout_->file;
  }
  // For a reader whose file has been replaced for good. If it is the last, this frees the file.
  static void free_replaced(SnapshotReader reader);
  // The next piece: up to 128 KiB of pages, and in the first the core. Empty after the last. Each
  // page comes once, and one of zeros not at all.
  Result<std::optional<Delta>> next();

 private:
  std::shared_ptr<const SnapshotLayout> layout_;
  bool core_read_ = false;
  size_t pages_read_ = 0;
};

class SnapshotFile {
 public:
  // The guests that have a file here, whole or not.
  static Result<std::vector<GuestId>> list(Disk& disk);
  static Result<> remove(Disk& disk, GuestId guest);

  // Finds the last checkpoint that is whole: genesis if there is none. Reads only the headers.
  static Result<std::unique_ptr<SnapshotFile>> open(Disk& disk, GuestId guest);

  const Checkpoint& checkpoint() const { return layout_->checkpoint; }

  // Writes a part of the way to the next checkpoint, which is about `expected` bytes in all. It
  // counts for nothing until advance().
  Result<> stage(std::span<const Delta> deltas, uint64_t expected);
  void forget_staged() { draft_.reset(); }
  // Durably moves on to `next`, which is checkpoint() with what was staged and then `deltas`
  // applied. Rewrites the file when most of it is dead, so its size stays in proportion to the
  // state's. After a failure of either call, what was staged is forgotten.
  Result<> advance(const Checkpoint& next, std::span<const Delta> deltas);

  // Does no I/O.
  std::unique_ptr<SnapshotReader> read() const;

 private:
  friend class SnapshotWriter;

  SnapshotFile(Disk& disk, GuestId guest, SnapshotLayout layout);

  Result<SnapshotLayout> take_draft(uint64_t expected);

  Disk& disk_;
  GuestId guest_;
  std::shared_ptr<const SnapshotLayout> layout_;
  std::optional<SnapshotLayout> draft_;  // In the same file, or in the one that will replace it.
};

// Writes a snapshot that comes from another host. The old file stands until finish() succeeds.
// Creating a writer ends any earlier one of that guest, and finish() ends its old SnapshotFile:
// neither may be in use then, or be used afterwards.
class SnapshotWriter {
 public:
  static Result<std::unique_ptr<SnapshotWriter>> create(Disk& disk, GuestId guest);

  Result<> add(const Delta& piece);
  Result<std::unique_ptr<SnapshotFile>> finish(const Checkpoint& checkpoint);

 private:
  SnapshotWriter(Disk& disk, GuestId guest, SnapshotLayout layout)
      : disk_(disk), guest_(guest), layout_(std::move(layout)) {}

  Disk& disk_;
  GuestId guest_;
  SnapshotLayout layout_;
};

}  // namespace tercet::storage
