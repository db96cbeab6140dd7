// How a guest's calendar and the age of its keys follow from its virtual time. The log carries it,
// so all replicas change it at the same instant.
#pragma once

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet {

struct ClockSetting {
  // The calendar time of virtual time zero. It may be corrected in either direction.
  WallTime calendar_origin;
  // How much of the virtual time so far has passed on the word of calendars alone.
  Duration unmeasured{};

  WallTime calendar(VirtualTime time) const { return calendar_origin + time.time_since_epoch(); }
  // How long monotonic clocks have seen the guest live. Keys age by this.
  Duration measured(VirtualTime time) const { return time.time_since_epoch() - unmeasured; }

  bool operator==(const ClockSetting&) const = default;
  TERCET_FIELDS(calendar_origin, unmeasured)
};

}  // namespace tercet
