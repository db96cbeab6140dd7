#include "host/snapshots/snapshot_feed.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/base/probe.h"

namespace tercet::host {
namespace {

constexpr size_t kMostHeld = 3;
// Beyond so many writes the pieces gather, and go as one. An erasure must wait for all that is
// queued.
constexpr size_t kMostQueued = 32;

// Leaves only the last core, and the last of each page.
void drop_what_is_replaced(std::vector<Delta>& deltas) {
  std::set<PageId> later;
  bool has_later_core = false;
  for (Delta& delta : std::views::reverse(deltas)) {
    if (has_later_core) Bytes().swap(delta.core);
    has_later_core = has_later_core || !delta.core.empty();
    const auto is_replaced = [&](PageId page) { return later.contains(page); };
    if (std::ranges::any_of(delta.pages, is_replaced)) {
      Delta rest{.core = std::move(delta.core)};
      for (size_t at = 0; at < delta.pages.size(); ++at) {
        if (is_replaced(delta.pages[at])) continue;
        rest.pages.push_back(delta.pages[at]);
        rest.data.append(delta.data, at * kPageSize, kPageSize);
      }
      std::swap(delta, rest);
    }
    later.insert(delta.pages.begin(), delta.pages.end());
  }
  std::erase_if(deltas,
                [](const Delta& delta) { return delta.core.empty() && delta.pages.empty(); });
}

}  // namespace

void SnapshotFeed::add(SnapshotPieces pieces) {
  if (held_.empty() || held_.back().checkpoint != pieces.checkpoint) {
    held_.push_back(std::move(pieces));
    if (held_.size() > kMostHeld) fold_into_next(1);
  } else {
    std::ranges::move(pieces.deltas, std::back_inserter(held_.back().deltas));
    held_.back().sum = pieces.sum;
    held_.back().cold = std::move(pieces.cold);
  }
  stage_if_worthwhile();
}

void SnapshotFeed::fold_into_next(size_t at) {
  TERCET_PROBE("host: folded a snapshot into the next");
  std::vector<Delta>& next = held_[at + 1].deltas;
  std::ranges::move(next, std::back_inserter(held_[at].deltas));
  next = std::move(held_[at].deltas);
  drop_what_is_replaced(next);
  held_.erase(held_.begin() + at);
}

size_t SnapshotFeed::held() const {
  size_t size = 0;
  for (const SnapshotPieces& pieces : held_) size += size_of(pieces.deltas);
  return size;
}

// Only the oldest checkpoint's pieces may go ahead, for its seal will cover all that is before it.
void SnapshotFeed::stage_if_worthwhile() {
  if (held_.empty() || size_of(held_.front().deltas) < worth_staging_) return;
  if (unwritten_ > kMostQueued * worth_staging_) return;
  std::vector<Delta> deltas = std::exchange(held_.front().deltas, {});
  auto done = count_write(deltas, [] {});
  store_.stage(std::move(deltas), std::move(done));
}

void SnapshotFeed::store(const Checkpoint& checkpoint, Task on_stored) {
  // If this one is no longer held, the next becomes the oldest, and so is sure to be stored.
  while (held_.size() > 1 && held_.front().checkpoint < checkpoint.index) fold_into_next(0);
  if (held_.empty() || held_.front().checkpoint != checkpoint.index) return stage_if_worthwhile();
  std::vector<Delta> deltas = std::move(held_.front().deltas);
  const std::optional<PageSum> sum = held_.front().sum;
  cold::SharedVersion cold = std::move(held_.front().cold);
  held_.pop_front();
  ++unstored_;
  auto done = count_write(deltas, [this, on_stored = std::move(on_stored)] {
    --unstored_;
    on_stored();
  });
  store_.store(checkpoint, std::move(deltas), sum, std::move(done), std::move(cold));
  stage_if_worthwhile();
}

std::function<void(Result<>)> SnapshotFeed::count_write(const std::vector<Delta>& deltas,
                                                        Task then) {
  const size_t size = size_of(deltas);
  unwritten_ += size;
  return lifetime_.guard([this, size, then = std::move(then)](Result<> written) {
    unwritten_ -= size;
    if (written) then();
    if (written) stage_if_worthwhile();
    on_written_(std::move(written));
  });
}

}  // namespace tercet::host
