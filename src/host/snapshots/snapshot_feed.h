// Takes the pieces of one replica's snapshots to its store. Those of a large snapshot are written
// as they come, ahead of the agreement on it, so that the host need not hold a second copy of the
// guest.
//
// A replica may pass any number of checkpoints before it hears of an agreement, and each can hold
// all the inputs that wait. So only three are held: the oldest, which is the next to be agreed, and
// the two newest. Another one is folded into the next, and is never stored by itself.
#pragma once

#include <deque>
#include <functional>

#include "common/runtime/lifetime.h"
#include "host/snapshots/snapshot_store.h"

namespace tercet::host {

struct SnapshotPieces {
  Index checkpoint = 0;
  std::vector<Delta> deltas;
  std::optional<PageSum> sum;  // Of the whole snapshot. It comes with the last pieces.
  cold::SharedVersion cold;    // Likewise.
};

class SnapshotFeed {
 public:
  // `store` must outlive it. A snapshot smaller than `worth_staging` is written in one job.
  // `on_written` follows each job.
  SnapshotFeed(SnapshotStore& store, size_t worth_staging, std::function<void(Result<>)> on_written)
      : store_(store), worth_staging_(worth_staging), on_written_(std::move(on_written)) {}

  // In order.
  void add(SnapshotPieces pieces);
  // All of its pieces have been added. `on_stored` is called only if no write fails, and not if a
  // later checkpoint has taken this one's place. See also SnapshotStore::is_spoiled().
  void store(const Checkpoint& checkpoint, Task on_stored);
  // The replica is gone, and with it whatever was not given to store().
  void forget() { held_.clear(); }

  // Bytes that wait for the disk, and not for an agreement.
  size_t unwritten() const { return unwritten_; }
  // Whole, agreed snapshots that wait for it.
  size_t unstored() const { return unstored_; }
  // Bytes that wait for an agreement.
  size_t held() const;

 private:
  void fold_into_next(size_t at);
  void stage_if_worthwhile();
  std::function<void(Result<>)> count_write(const std::vector<Delta>& deltas, Task then);

  SnapshotStore& store_;
  const size_t worth_staging_;
  const std::function<void(Result<>)> on_written_;
  std::deque<SnapshotPieces> held_;  // Of checkpoints that have not been given to the store.
  size_t unwritten_ = 0;
  size_t unstored_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::host
