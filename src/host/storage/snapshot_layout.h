// Where the live parts of a snapshot lie in its file, and the records that put them there.
// This is the inside of snapshot_file.h.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/model/snapshot.h"
#include "common/runtime/disk.h"
#include "host/storage/block.h"

namespace tercet::storage {

constexpr FileKind kSnapshotFormat{"TercetSn", 4};
constexpr size_t kPagesPerPiece = 256;

struct StoredCore {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

struct StoredPage {
  PageId id = 0;
  uint64_t offset = 0;
  uint64_t checksum = 0;
};

uint64_t checksum_of_page(ByteView content);

struct SnapshotLayout {
  // Replaces any file of this name with one that holds nothing yet.
  static Result<SnapshotLayout> create(Disk& disk, const std::string& name, GuestId guest);
  // Finds the file's last seal and makes it durable. Without one, `file` is left null.
  static Result<SnapshotLayout> scan(Disk& disk, const std::string& name, GuestId guest);

  Result<> append(const Delta& delta);
  // Appends what is live in `other`. Damage is carried along, for a reader to find.
  Result<> append_all_of(const SnapshotLayout& other);
  // Says in the file that all before it is `sealed`. It syncs nothing.
  Result<> seal(const Checkpoint& sealed);

  // Forgets the pages that a later one replaces, and those of zeros.
  void forget_dead_pages();
  // Forgets the pages, and the core, that `newer` has too.
  void forget_replaced_in(const SnapshotLayout& newer);
  uint64_t live_bytes() const { return core.size + pages.size() * kPageSize; }

  // Neither verifies a checksum.
  Result<Bytes> read_core() const;
  Result<Bytes> read_pages(std::span<const StoredPage> wanted) const;

  std::shared_ptr<File> file;
  uint64_t end = 0;
  Chain chain = 0;

  Checkpoint checkpoint;
  StoredCore core;
  std::vector<StoredPage> pages;  // In the file's order.
};

}  // namespace tercet::storage
