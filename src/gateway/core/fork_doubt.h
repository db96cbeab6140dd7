// Which idempotency keys a released fork may take only if it knows them, since its original may
// have. It goes by the clocks in the guest's log, so no machine's calendar can end the doubt.
#pragma once

#include "common/exchange/key_stamp.h"
#include "common/model/clock_setting.h"
#include "common/model/doubt_of_keys.h"

namespace tercet::gateway {

struct ForkDoubt {
  const GuestSpec& spec;
  const ClockSetting& clocks;
  VirtualTime now;

  // Until its tenant accepts unknown keys. A fork that has never had an origin can charge nobody,
  // and is spared. The origins that its predecessors gave up are dated at its first instant.
  static bool applies_to(const GuestSpec& spec) {
    if (spec.archive.value.doubts_keys_until == WallTime{}) return false;
    const std::vector<FormerOrigin>& former = spec.former_calls.value;
    return !spec.allowed_calls.empty() ||
           (spec.upgrade && !spec.upgrade->to.allowed_calls.empty()) ||
           (!former.empty() && former.front().until > VirtualTime(1ns));
  }

  // `stamp` is kNoStamp for an ordinary key.
  bool covers(Stamp stamp) const {
    if (!applies_to(spec)) return false;
    if (stamp != kNoStamp)
      return stamp <= (clocks.calendar_origin + kMaxClockLead).time_since_epoch() / 1ms;
    return clocks.measured(now) < spec.archive.value.doubts_keys_until - spec.born;
  }
};

}  // namespace tercet::gateway
