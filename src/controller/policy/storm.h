// When many nodes look slow at once, the cause is not theirs: the cluster has more load than it can
// take, or its network is full. Every cure is then more load. A build copies a snapshot, and a
// change of gateway fences three hosts and sends that guest's clients through a relay. That makes
// more nodes look slow, and the cluster may never recover. So in a storm, what no paused guest
// forces waits. Health says whether many nodes look slow, and this file says what follows from it
// in time:
//
//   calm --> raging --> clearing --> calm
//              |           ^
//              +-> lasting-+      after 30 s
//
// A storm rages on for as long again as nodes looked slow, since they do not all catch up in the
// same instant, and clears for four times as long. Both have a limit. So 0.1 s of trouble is
// forgotten after 0.5 s, and 15 s of it is followed by 5 s of raging and 30 s of clearing.
#pragma once

#include <algorithm>

#include "controller/policy/timings.h"

namespace tercet::controller {

class Storm {
 public:
  enum class Phase {
    kCalm,
    kRaging,    // Only what is dead or pauses a guest is repaired, and nothing is balanced.
    kLasting,   // Waiting has not helped, so slow seats are repaired too, but slowly.
    kClearing,  // All is repaired, but what can wait still does.
  };

  void observe(bool many_look_slow, RealTime now) {
    if (many_look_slow) {
      if (now >= rages_until_) began_at_ = now;
      const Duration lasted = now - began_at_ + timings::kTick;
      rages_until_ = now + std::min(lasted + timings::kTick, timings::kLongestStormTail);
      clears_at_ =
          std::max(clears_at_, rages_until_ + std::min(4 * lasted, timings::kLongestClearing));
    }
    if (now < rages_until_) {
      phase_ = now - began_at_ < timings::kStormPatience ? Phase::kRaging : Phase::kLasting;
    } else {
      phase_ = now < clears_at_ ? Phase::kClearing : Phase::kCalm;
    }
  }

  Phase phase() const { return phase_; }

 private:
  Phase phase_ = Phase::kCalm;
  RealTime began_at_;
  RealTime rages_until_;
  RealTime clears_at_;
};

}  // namespace tercet::controller
