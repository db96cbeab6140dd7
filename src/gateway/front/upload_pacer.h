// Holds each guest's large requests to its allowance of bytes. A request waits, unread, for its
// turn: so a flood stays in its own clients' sockets, and costs the gateway nothing meanwhile.
#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "common/base/byte_allowance.h"
#include "common/model/spec.h"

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
    if (allowance.turn_of(bytes, rate, now) > now + longest_wait) return std::nullopt;
    return allowance.take(bytes, rate, now);
  }

  void forget(GuestId guest) {
    const std::lock_guard lock(mutex_);
    guests_.erase(guest);
  }

 private:
  std::mutex mutex_;
  std::unordered_map<GuestId, ByteAllowance<RealTime>> guests_;
  ByteAllowance<RealTime> strays_;
};

}  // namespace tercet::front
