// A snapshot's core holds the inputs that its guest has not taken, so a piece can be larger than a
// link's largest message. Pieces therefore travel in parts, each of which ends in a byte that says
// whether its piece goes on.
#pragma once

#include <optional>

#include "host/storage/snapshot_file.h"

namespace tercet::host {

class PartReader {
 public:
  explicit PartReader(storage::SnapshotReader reader) : reader_(std::move(reader)) {}

  // Blocks. Empty after the last part.
  Result<Bytes> next();

 private:
  storage::SnapshotReader reader_;
  Bytes piece_;
  size_t taken_ = 0;
};

class PartJoiner {
 public:
  // `part` is not empty. Returns the encoded piece if this was its last.
  std::optional<SharedBytes> add(const SharedBytes& part);

 private:
  Bytes begun_;
};

}  // namespace tercet::host
