// What a sequencer tells the controller of its guest: what two seats agree on, and how each
// follower does.
#pragma once

#include <optional>

#include "protocol/replication/checkpointer.h"
#include "protocol/sequencer/release_policy.h"
#include "protocol/sequencer/seat_swap.h"
#include "protocol/sequencer/upgrade_tracker.h"

namespace tercet::protocol {

class GuestReporter {
 public:
  struct Parts {
    GuestId guest;
    const Assignment& assignment;
    const SequencerLog& log;
    const FollowerHealth& health;
    const SeatSwap& swap;
    const ReleasePolicy& release;
    const Checkpointer& checkpointer;
    const UpgradeTracker& upgrades;
    GuestCounters& counters;
  };
  // What only the sequencer knows. A change in the first is reported at once.
  struct Standing {
    GuestState state = GuestState::kRecovering;
    bool is_restoring = false;
    bool is_stranded = false;
    bool is_handed_over = false;
  };
  struct Details {
    ByteView why_not_serving;
    std::optional<Congestion> congestion;
    bool is_recovering = false;
    SavedMark saved;
  };

  GuestReporter(const ProgressTracker& tracker, const Parts& parts)
      : tracker_(tracker), parts_(parts) {}

  // From an admitted follower.
  void hear_demand(const Progress& progress, RealTime now);
  // True if a pause has just ended.
  bool time_pauses(GuestState state, RealTime now);

  Lifecycle lifecycle() const { return lifecycle_; }
  uint64_t signature(const Standing& standing, RealTime now) const;
  GuestReport report(const Standing& standing, const Details& details, RealTime now) const;

 private:
  void watch_replay(RealTime now);

  const ProgressTracker& tracker_;
  const Parts parts_;
  Lifecycle lifecycle_ = Lifecycle::kStartingUp;
  uint64_t crashes_ = 0;
  uint32_t most_pages_ = 0;  // That a snapshot would have had.
  std::optional<RealTime> slow_to_repeat_until_;
  std::optional<RealTime> paused_since_;
};

}  // namespace tercet::protocol
