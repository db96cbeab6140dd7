// Slows a guest whose work takes more real time than its clock charges: an *overrun*.
//
// The attack: a guest misses the cache just enough to be always late on its slowest host. That is
// no slip, since the other two are on time. But now a neighbour on either of those decides each
// slip alone. So each replica times the guest's work, and says when it has fallen behind the
// guest's clock.
//
// A neighbour can make one replica say that, so one host's word changes nothing that the guest
// sees. The guest is slowed by a sixth when a second host says the same, or when a step is late
// meanwhile, which also takes a second host. It gets each sixth back by a timetable.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/ids.h"
#include "common/model/spec.h"

namespace tercet::protocol {

class SpeedGovernor {
 public:
  explicit SpeedGovernor(const Timing& timing)
      : recovery_(kRefillsToRecover * timing.slip_refill) {}

  // A replica has overrun, in work that it did at about `made`.
  void on_overrun(const HostId& host, VirtualTime made) {
    if (made <= slowed_at_) return;
    is_confirmed_ = is_confirmed_ || (has_witness(made, kWitnessMemory) && witness_->host != host);
    witness_ = {host, made};
  }
  void on_late_step(VirtualTime step) { is_confirmed_ = is_confirmed_ || has_witness(step, 1s); }
  bool wants_slowdown() const { return is_confirmed_; }

  // From this tick on. The caller has charged a slip.
  void slow_down(VirtualTime now, unsigned sixths = 1) {
    slowed_until_ = std::max(slowed_until_, now) + sixths * recovery_;
    slowed_until_ = std::min(slowed_until_, now + kMostSlowdown * recovery_);
    slowed_at_ = now;
    witness_.reset();
    is_confirmed_ = false;
  }
  // See slowed_mips().
  unsigned slowdown(VirtualTime now) const {
    return slowed_until_ <= now ? 0 : (slowed_until_ - now - 1ns) / recovery_ + 1;
  }

  // What the log carries.
  VirtualTime slowed_until() const { return slowed_until_; }
  void inherit(VirtualTime slowed_until) { slowed_until_ = slowed_until; }

 private:
  // A guest that always overruns is slowed again whenever it gets a sixth back. That must cost it
  // far fewer slips than it pays off.
  static constexpr int kRefillsToRecover = 6;
  static constexpr unsigned kMostSlowdown = 40;  // A thousandth of its speed is left.
  // Long enough for a seat that overran to be replaced, and for its successor to agree.
  static constexpr Duration kWitnessMemory = 10s;

  struct Witness {
    HostId host;
    VirtualTime made;
  };

  bool has_witness(VirtualTime time, Duration within) const {
    return witness_ && abs(time - witness_->made) <= within;
  }

  const Duration recovery_;
  VirtualTime slowed_until_;
  VirtualTime slowed_at_;
  std::optional<Witness> witness_;
  bool is_confirmed_ = false;
};

}  // namespace tercet::protocol
