#include "host/core/snapshot_feed.h"

#include <algorithm>

namespace tercet::host {

void SnapshotFeed::add(SnapshotPieces pieces) {
  if (held_.empty() || held_.back().checkpoint != pieces.checkpoint) {
    held_.push_back(std::move(pieces));
  } else {
    std::ranges::move(pieces.deltas, std::back_inserter(held_.back().deltas));
  }
  stage_if_worthwhile();
}

// Only the oldest checkpoint's pieces may go ahead, for its seal will cover all that is before it.
void SnapshotFeed::stage_if_worthwhile() {
  if (held_.empty() || size_of(held_.front().deltas) < worth_staging_) return;
  std::vector<Delta> deltas = std::exchange(held_.front().deltas, {});
  auto done = count_write(deltas, [] {});
  store_.stage(std::move(deltas), std::move(done));
}

void SnapshotFeed::store(const Checkpoint& checkpoint, Task on_stored) {
  std::vector<Delta> deltas;
  for (; !held_.empty() && held_.front().checkpoint <= checkpoint.index; held_.pop_front()) {
    std::ranges::move(held_.front().deltas, std::back_inserter(deltas));
  }
  ++unstored_;
  auto done = count_write(deltas, [this, on_stored = std::move(on_stored)] {
    --unstored_;
    on_stored();
  });
  store_.store(checkpoint, std::move(deltas), std::move(done));
  stage_if_worthwhile();
}

std::function<void(Result<>)> SnapshotFeed::count_write(const std::vector<Delta>& deltas,
                                                        Task then) {
  const size_t size = size_of(deltas);
  unwritten_ += size;
  return lifetime_.guard([this, size, then = std::move(then)](Result<> written) {
    unwritten_ -= size;
    if (written) then();
    on_written_(std::move(written));
  });
}

}  // namespace tercet::host
