// Which idempotency keys a released fork may take only if it knows them, since its original may
// have. It goes by the clocks in the guest's log, so no machine's calendar can end the doubt.
#pragma once

#include "common/exchange/key_stamp.h"
#include "common/model/clock_setting.h"
#include "common/spec/spec.h"

namespace tercet::gateway {

struct ForkDoubt {
  const GuestSpec& spec;
  const ClockSetting& clocks;
  VirtualTime now;

  // Until its tenant accepts unknown keys.
  static bool applies_to(const GuestSpec& spec) {
    return spec.archive.value.doubts_keys_until != WallTime{};
  }

  // `stamp` is kNoStamp for an ordinary key.
  bool covers(Stamp stamp) const {
    if (!applies_to(spec)) return false;
    if (stamp != kNoStamp)
      return stamp <= (clocks.calendar_origin + kMaxClockLead).time_since_epoch() / 1ms;
    const ArchiveSettings& archive = spec.archive.value;
    // A fork's continuation was born later, and by another calendar.
    if (archive.knows_its_past()) return clocks.calendar(now) < archive.doubts_keys_until;
    return clocks.measured(now) < archive.doubts_keys_until - spec.born;
  }
};

}  // namespace tercet::gateway
