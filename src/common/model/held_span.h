// A stretch of virtual time in which a guest's calls could not leave, or their results could not
// come in. The log carries it: see protocol::HeldSpans and replica::HeldClock.
#pragma once

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet {

struct HeldSpan {
  VirtualTime from;
  VirtualTime until;

  bool operator==(const HeldSpan&) const = default;
  TERCET_FIELDS(from, until)
};

}  // namespace tercet
