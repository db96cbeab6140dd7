// The time that an idempotency key names, if it is a UUIDv7.
#pragma once

#include <cstdint>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace tercet {

// Milliseconds since 1970.
using Stamp = int64_t;
constexpr Stamp kNoStamp = -1;
constexpr Stamp kMaxStamp = (Stamp{1} << 48) - 1;

// The timestamp of a UUIDv7 in its usual text form, or kNoStamp for any other key.
Stamp stamp_of(ByteView key);

// A UUIDv7 from further ahead is refused. That bounds how long a flood of them can keep fresh keys
// out: see ForgottenKeys.
constexpr Duration kMaxClockLead = 5min;

}  // namespace tercet
