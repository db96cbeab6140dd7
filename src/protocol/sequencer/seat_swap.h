// Brings a pending SeatChange to the point where the controller may record it, with nothing that
// was saved left on too few of the new seats.
#pragma once

#include "protocol/sequencer/follower_health.h"

namespace tercet::protocol {

class SeatSwap {
 public:
  SeatSwap(ProgressTracker& tracker, const FollowerHealth& health)
      : tracker_(tracker), health_(health) {}

  void on_reassigned(const Assignment& assignment);
  // Once any joiner is admitted, requires both the old and the new quorum until the assignment
  // next changes. True if that begins now. It waits while the leaver is in what may be a short
  // stall.
  bool prepare(RealTime now);
  // Of a swap that is being prepared, to whoever has not had it.
  void give_notice();
  // Whether all that was saved before prepare() is on a quorum of the new seats too, and the
  // disks alone would show that the swap may have happened.
  bool is_safe() const;
  // A swap may have been prepared between two stalls. The second is given its time too.
  bool is_wanted(RealTime now) const { return is_safe() && !should_keep_leaver(now); }

 private:
  bool should_keep_leaver(RealTime now) const;
  // With no joiner, whether the epoch has begun.
  bool is_joiner_ready() const;
  bool is_noted() const;

  ProgressTracker& tracker_;
  const FollowerHealth& health_;
  Index swap_target_ = 0;
  bool is_hurried_ = false;  // See Assignment::hurried_learner.
};

}  // namespace tercet::protocol
