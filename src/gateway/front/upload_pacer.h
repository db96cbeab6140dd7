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
  std::optional<RealTime> take(const GuestSpec* guest, size_t bytes, RealTime now) {
    const std::lock_guard lock(mutex_);
    return line_of(guest).take(bytes, rate_of(guest), now);
  }

  // For a request that another gateway has read and passed on, `waited` after it arrived there.
  // It has had its turn there, and takes memory while it waits here. So it goes ahead of those that
  // are unread, unless too much is passed on: see gateway::UploadLines.
  bool admit_passed(const GuestSpec* guest, size_t bytes, Duration waited, RealTime now) {
    const std::lock_guard lock(mutex_);
    Line& line = line_of(guest);
    const uint32_t rate = rate_of(guest);
    const bool is_held_up = guest && waited >= kHeldUp;
    const bool is_lump = is_held_up || (guest && bytes > Allowance::kBurstBytes);
    Allowance& allowance = is_lump ? line.passed_in_lumps : line.passed;
    if (allowance.turn_of(Allowance::paid_ahead(bytes), rate, now) >
        now + (is_lump ? kLumpsAhead : kPassedAhead))
      return false;
    allowance.take(bytes, rate, now);
    if (!is_held_up) line.take(bytes, rate, now);
    return true;
  }

  // The client that had a turn for these bytes has left with no answer.
  void on_wasted(std::optional<GuestId> guest, size_t bytes) {
    const std::lock_guard lock(mutex_);
    if (!guest) strays_.wasted += bytes;
    if (guest && guests_.contains(*guest)) guests_.at(*guest).wasted += bytes;
  }

  void forget(GuestId guest) {
    const std::lock_guard lock(mutex_);
    guests_.erase(guest);
  }

 private:
  using Allowance = ByteAllowance<RealTime>;

  // A client that gives up while its body is unread is found out only after its turn: its close is
  // behind that body. If such clients try again, they keep the line long, and every turn goes to
  // one that has gone. So once most of a long line's bytes have been wasted for kLongestWait, the
  // line is held to this, and then to less if that goes on, until it has emptied.
  static constexpr Duration kStandingWait = 1s;
  // Each gateway holds a guest's uploads to its allowance. What several pass on together may be
  // this far beyond it.
  static constexpr Duration kPassedAhead = 250ms;
  // Requests that waited for a move or for a link come all at once, although they were sent within
  // the allowance. So do the bytes of one large request. They have an allowance of their own, with
  // room for the 2 s that they may have waited at the old owner and the 2 s on their way.
  static constexpr Duration kHeldUp = 50ms;
  static constexpr Duration kLumpsAhead = 4s;

  struct Line {
    Allowance turns;
    Allowance passed;
    Allowance passed_in_lumps;
    RealTime counting_since;
    size_t wasted = 0;
    Duration longest_wait = kLongestWait;

    std::optional<RealTime> take(size_t bytes, uint32_t rate, RealTime now) {
      const Duration wait = turns.turn_of(Allowance::paid_ahead(bytes), rate, now) - now;
      const size_t half_of_all = (size_t{rate} << 20) * (kLongestWait / 1s) / 2;
      if (wasted > half_of_all)
        longest_wait = std::clamp(longest_wait / 4, kStandingWait / 4, kStandingWait);
      if (wait == 0ns) longest_wait = kLongestWait;
      if (wait == 0ns || wasted > half_of_all || now - counting_since > kLongestWait)
        counting_since = now, wasted = 0;
      if (wait > longest_wait) return std::nullopt;
      return turns.take_on_credit(bytes, rate, now);
    }
  };

  Line& line_of(const GuestSpec* guest) { return guest ? guests_[guest->id] : strays_; }
  static uint32_t rate_of(const GuestSpec* guest) {
    return guest ? guest->bandwidth_mib : GuestSpec::kUsualBandwidthMib;
  }

  std::mutex mutex_;
  std::unordered_map<GuestId, Line> guests_;
  Line strays_;
};

}  // namespace tercet::front
