// How a guest's calendar, its speed and its keys' age follow from virtual time. The log carries it,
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
  // How often the speed that it was deployed with is cut by a sixth: see slowed_mips().
  unsigned slowdown = 0;

  WallTime calendar(VirtualTime time) const { return calendar_origin + time.time_since_epoch(); }
  // How long monotonic clocks have seen the guest live. Keys age by this.
  Duration measured(VirtualTime time) const { return time.time_since_epoch() - unmeasured; }

  bool operator==(const ClockSetting&) const = default;
  TERCET_FIELDS(calendar_origin, unmeasured, slowdown)
};

}  // namespace tercet
