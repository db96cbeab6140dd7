// Holds each guest's large requests to its allowance of bytes. A request waits, unread, for its
// turn: so a flood stays in its own clients' sockets, and costs the gateway nothing meanwhile.
#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "common/base/byte_allowance.h"
#include "common/spec/spec.h"

namespace tercet::front {

// Any thread may use it.
class UploadPacer {
 public:
  static constexpr Duration kLongestWait = 10s;

  // When so many more bytes may be read, or empty if that is too far off. Requests for no guest
  // that is here have one allowance between them: give null.
  std::optional<RealTime> take(const GuestSpec* guest, size_t bytes, RealTime now,
                               Duration longest_wait = kLongestWait) {
    const std::lock_guard lock(mutex_);
    ByteAllowance<RealTime>& allowance = guest ? guests_[guest->id] : strays_;
    const uint32_t rate = guest ? guest->bandwidth_mib : GuestSpec::kUsualBandwidthMib;
    if (allowance.turn_of(ByteAllowance<RealTime>::paid_ahead(bytes), rate, now) >
        now + longest_wait)
      return std::nullopt;
    return allowance.take_on_credit(bytes, rate, now);
  }

  // For a request that another gateway has read and passed on, `waited` after it arrived there.
  // It cannot wait for its turn, so it is refused if that is too far off.
  bool admit_passed(const GuestSpec* guest, size_t bytes, Duration waited, RealTime now) {
    if (!guest || waited < kHeldUp) return take(guest, bytes, now, kPassedAhead).has_value();
    const std::lock_guard lock(mutex_);
    ByteAllowance<RealTime>& allowance = held_up_[guest->id];
    if (allowance.turn_of(ByteAllowance<RealTime>::paid_ahead(bytes), guest->bandwidth_mib, now) >
        now + kHeldUpAhead)
      return false;
    allowance.take(bytes, guest->bandwidth_mib, now);
    return true;
  }

  void forget(GuestId guest) {
    const std::lock_guard lock(mutex_);
    guests_.erase(guest);
    held_up_.erase(guest);
  }

 private:
  // Each gateway holds a guest's uploads to its allowance. What several pass on together may be
  // this far beyond it.
  static constexpr Duration kPassedAhead = 250ms;
  // Requests that waited for a move or for a link come all at once, although they were sent within
  // the allowance. They have one of their own, with room for the 2 s that they may have waited at
  // the old owner and the 2 s on their way. So they do not take the turns of new ones either.
  static constexpr Duration kHeldUp = 50ms;
  static constexpr Duration kHeldUpAhead = 4s;

  std::mutex mutex_;
  std::unordered_map<GuestId, ByteAllowance<RealTime>> guests_;
  std::unordered_map<GuestId, ByteAllowance<RealTime>> held_up_;
  ByteAllowance<RealTime> strays_;
};

}  // namespace tercet::front
