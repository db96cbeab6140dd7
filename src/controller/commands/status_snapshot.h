// The whole cluster's status, taken at one instant on the leader's thread and finished on any
// other.
//
// Each guest's yields and spare hosts take a look at all of its neighbours. For 20,000 guests that
// lasts long enough to depose a leader, so it is done on a copy of the placement's books.
#pragma once

#include "controller/placement/fleet.h"
#include "controller/state/requests.h"

namespace tercet::controller {

GuestYields yields_of(const placement::Fleet& fleet, GuestId guest);

struct StatusSnapshot {
  Status finish() &&;

  Status unfinished;  // It lacks all that follows from `fleet`.
  placement::Fleet fleet;
};

}  // namespace tercet::controller
