// A slow host on paper: when it would have logged all that has been sealed for the guest.
//
// The attack: one of a guest's hosts logs a MiB in 24 ms, and the others in 6. Its clients send
// large bodies, which make that seat late and no other. A neighbour on a second host then picks
// which of those steps slips. Slowing the guest would not help, since it need not run for its hosts
// to log.
//
// So once a step has slipped that this host would have been behind in, the guest's steps wait for
// it, for 20 minutes. No host that is at least as quick is then late for the size of any entries,
// however many come in a row. The attacker is left with three slips an hour.
//
// No seat is blamed. All this follows from the clients' arrivals and from the list of slips, so it
// is no slip itself, and nothing can be hidden from it.
#pragma once

#include <algorithm>

#include "common/spec/spec.h"

namespace tercet::protocol {

class SlowLogger {
 public:
  // It is a third quicker than the guest's bandwidth, so that it keeps up with a guest that uses
  // all of that. It takes 47 ms for a MiB at most.
  void allow_for(uint32_t bandwidth_mib) {
    bandwidth_mib_ = std::max(bandwidth_mib_, bandwidth_mib);
  }

  void on_sealed(VirtualTime step, size_t input_bytes) {
    done_at_ = std::max(done_at_, step) + time_for(input_bytes);
    done_at_ = std::min(done_at_, step + kLongestWait);
    if (wait_at(step) > 0ns) behind_until_ = step + wait_at(step);
  }

  // What it needs beyond the deadline, for a step that is no earlier than the last one sealed.
  Duration wait_at(VirtualTime step) const {
    return std::max(0ns, done_at_ - step - time_for(kWithinTheDeadline));
  }
  // Whether it has needed any, for this step or a later one.
  bool was_behind_since(VirtualTime step) const { return behind_until_ > step; }

 private:
  static constexpr size_t kWithinTheDeadline = 64 << 10;
  // Small requests and the results of calls come on top of the bandwidth.
  static constexpr Duration kLongestWait = 1s;

  Duration time_for(size_t bytes) const {
    return static_cast<int64_t>(bytes) * Duration(750ms) / (int64_t{bandwidth_mib_} << 20);
  }

  uint32_t bandwidth_mib_ = GuestSpec::kUsualBandwidthMib;
  VirtualTime done_at_;
  VirtualTime behind_until_ = VirtualTime::min();
};

}  // namespace tercet::protocol
