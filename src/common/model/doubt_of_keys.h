// A fork doubts the idempotency keys that it does not know, since its original may have taken them.
// That lasts for a lifetime of keys, in the measured time by which keys age. A guest that continues
// a fork, from the archive or from a file, takes over what is left. No calendar has a say.
#pragma once

#include "common/exchange/key_stamp.h"
#include "common/spec/spec.h"

namespace tercet {

// Once the guest has lived for `measured`. It is negative while only UUIDv7s from fast clocks are
// still in doubt, and empty after that.
inline std::optional<Duration> doubt_left(const GuestSpec& spec, Duration measured) {
  const WallTime until = spec.archive.value.doubts_keys_until;
  const Duration left = until - spec.born - measured;
  return until != WallTime{} && left > -kMaxClockLead ? std::optional(left) : std::nullopt;
}

}  // namespace tercet
