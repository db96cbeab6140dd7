// One replica's newest agreed checkpoint on disk, as a chain of deltas. See docs/formats.md.
// Calls block, and one thread at a time may use each object.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "model/snapshot.h"
#include "runtime/disk.h"

namespace tercet::storage {

// Reads one checkpoint, whatever happens to its SnapshotFile meanwhile, on any thread.
class SnapshotReader {
 public:
  const Checkpoint& checkpoint() const;
  // The next piece, of about 1 MiB at most; empty after the last. Each page comes once.
  Result<std::optional<Delta>> next();
};

class SnapshotFile {
 public:
  // The guests that have a file here, whole or not.
  static Result<std::vector<GuestId>> list(Disk& disk);
  static Result<> remove(Disk& disk, GuestId guest);

  // Finds the last checkpoint that is whole: genesis if there is none. Reads only the headers.
  static Result<std::unique_ptr<SnapshotFile>> open(Disk& disk, GuestId guest);

  const Checkpoint& checkpoint() const;

  // Durably moves on to `next`, which is checkpoint() with `deltas` applied. Rewrites the file when
  // most of it is dead, so its size stays in proportion to the state's.
  Result<> advance(const Checkpoint& next, std::span<const Delta> deltas);

  // Does no I/O.
  std::unique_ptr<SnapshotReader> read() const;
};

// Writes a snapshot that comes from another host. The old file stands until finish() succeeds.
class SnapshotWriter {
 public:
  static Result<std::unique_ptr<SnapshotWriter>> create(Disk& disk, GuestId guest);

  Result<> add(const Delta& piece);
  Result<std::unique_ptr<SnapshotFile>> finish(const Checkpoint& checkpoint);
};

}  // namespace tercet::storage
