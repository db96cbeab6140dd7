// Says when an upgrade that has been ordered goes into the log, and when it is behind every
// replica's snapshot, so that the module that it retired is of no more use.
#pragma once

#include <optional>

#include "common/spec/revision.h"
#include "protocol/core/entry.h"
#include "protocol/replication/progress_tracker.h"

namespace tercet::protocol {

class UpgradeTracker {
 public:
  // When an upgrade that was ordered at time 0 begins, if two seats had loaded its module after
  // `loading`. The guest sees that, so it is one of a few times, and the third seat has no say.
  static Duration beginning(Duration loading);

  explicit UpgradeTracker(const ProgressTracker& followers) : followers_(followers) {}

  void order(const std::optional<Upgrade>& upgrade);
  // While the archivers fetch its module.
  void hold(bool holds) { is_held_ = holds; }
  // Each entry of the log in order.
  void note(const Entry& entry);
  // Two replicas have said how it ended, and the log then went as far as `last`. `payload` is their
  // output's.
  void on_ended(uint64_t upgrade, Index last, ByteView payload = {});
  void poll(RealTime now);

  // From when on an entry is to carry the order.
  std::optional<RealTime> due() const { return due_; }
  void stamp(Entry& entry) const;
  uint64_t settled() const { return settled_; }

 private:
  struct Ending {
    uint64_t upgrade = 0;
    Index by = 0;
  };

  void forget_through(uint64_t upgrade);
  void look_at_modules(RealTime now);
  void look_at_snapshots();

  const ProgressTracker& followers_;
  std::optional<Upgrade> unlogged_;
  std::optional<RealTime> ordered_at_;
  std::optional<RealTime> due_;
  bool is_held_ = false;
  uint64_t logged_ = 0;
  // Only two are kept, however many upgrades there are between two snapshots.
  std::optional<Ending> oldest_unsettled_;
  Ending newest_;
  uint64_t settled_ = 0;
};

}  // namespace tercet::protocol
