// A fork doubts the idempotency keys that it does not know, since its original may have taken them.
// That lasts for a lifetime of keys, in the measured time by which keys age. A guest that continues
// a fork, from the archive or from a file, takes over what is left. No calendar has a say.
#pragma once

#include "common/base/format_rules.h"
#include "common/exchange/key_stamp.h"
#include "common/spec/spec.h"

namespace tercet {

namespace format_rules {
// Archivers and final backups tell what is left, and gateways let the doubt of a fork with no
// origins lie dormant.
constexpr Rule hands_on_doubt{Format::kFifth};
}  // namespace format_rules

// Once the guest has lived for `measured`. It is negative while only UUIDv7s from fast clocks are
// still in doubt, and empty after that.
inline std::optional<Duration> doubt_left(const GuestSpec& spec, Duration measured) {
  const WallTime until = spec.archive.value.doubts_keys_until;
  const Duration left = until - spec.born - measured;
  return until != WallTime{} && left > -kMaxClockLead ? std::optional(left) : std::nullopt;
}

}  // namespace tercet
