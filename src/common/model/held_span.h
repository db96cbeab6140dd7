// A stretch of virtual time in which a guest's calls could not leave, or their results could not
// come in. The log carries it: see protocol::HeldSpans and replica::HeldClock.
#pragma once

#include "common/base/fields.h"
#include "common/base/format.h"
#include "common/base/time.h"

namespace tercet {

struct HeldSpan {
  VirtualTime from;
  VirtualTime until;
  // It is no pause: calls and results flow, but each call waits before it leaves.
  Since<Format::kFifth, bool> is_standing_wait;

  bool operator==(const HeldSpan&) const = default;
  TERCET_FIELDS(from, until, is_standing_wait)
};

}  // namespace tercet
