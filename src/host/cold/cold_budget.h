// Keeps a replica's file of cold pages within what placement counts for it: 1.5 times its quota.
//
// The problem: a page that is rewritten keeps its old slot until a later snapshot is stored and the
// file is collected. A job that rewrites 130 MiB a second fills the spare half of a 1 GiB ledger in
// 4 s, and its snapshots may be 6 s apart.
//
// So once the file is *tight*, the replica asks for a snapshot, and collects as soon as that is
// stored. Once it is *full*, the guest also waits for those two. It never waits for a snapshot that
// has not begun, since it must run on to reach that.
#pragma once

#include <optional>

#include "common/base/time.h"
#include "common/spec/replica_memory.h"
#include "guest/cold/page_file.h"

namespace tercet::host {

class ColdBudget {
 public:
  using Usage = cold::PageFile::Usage;

  // In bytes. Zero if the guest has no cold pages.
  void set_quota(uint64_t quota) { quota_ = quota; }
  bool has_quota() const { return quota_ > 0; }

  // A full ledger with its tables and its tree takes 1.1 times its quota.
  bool is_tight(const Usage& usage) const { return has_quota() && usage.used > quota_ / 16 * 19; }
  // Not if that would free little, as when a new replica is still copying an old version.
  bool wants_snapshot(const Usage& usage) const {
    return is_tight(usage) && usage.written - written_at_snapshot_ > quota_ / 32;
  }
  void on_snapshot_begun(const Usage& usage) { written_at_snapshot_ = usage.written; }

  // Whether the guest must not run now. `is_storing` says that a snapshot is on its way to the
  // disk.
  bool holds_guest(const Usage& usage, bool is_storing, RealTime now) {
    if (!is_full(usage) || !(is_storing || usage.is_collecting)) {
      held_since_.reset();
      return false;
    }
    held_since_ = held_since_.value_or(now);
    return now - *held_since_ < kLongestHold;
  }

  // Whether the file must not outgrow its budget for the sake of a copy. It can write `room` more.
  bool is_out_of_room(const Usage& usage, uint64_t room) const {
    return is_full(usage) && room < 2 * margin();
  }

 private:
  // A snapshot is agreed only by seats that have caught up, so all of them might wait for ever.
  static constexpr Duration kLongestHold = 5s;

  // A checkpoint writes out the cache, even while the guest waits.
  uint64_t margin() const { return std::max<uint64_t>(ReplicaMemory::kColdCache, quota_ / 8); }
  bool is_full(const Usage& usage) const {
    return is_tight(usage) && usage.used + margin() > quota_ / 2 * 3;
  }

  uint64_t quota_ = 0;
  uint64_t written_at_snapshot_ = 0;
  std::optional<RealTime> held_since_;
};

}  // namespace tercet::host
