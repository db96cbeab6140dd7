// The seats that were drawn for a deployment, while its module is on its way to them.
//
// Nothing reserves them, since a repair may need the room first. But fifty deployments that come
// together would then all be sent to the three emptiest hosts, and all but one would be placed and
// sent again. So in a large fleet each keeps off the others' seats, and keeps its own if it can.
// A small cluster has too few sets of hosts for that: each choice there depends on all the earlier.
#pragma once

#include "controller/placement/choice.h"
#include "controller/policy/observation.h"

namespace tercet::controller {

struct DrawnSeats {
  std::vector<placement::Place> places;
  unsigned tenant_cost = 0;  // When they were drawn.
};

// `earlier` is this deployment's last draw, if any, and `others` are the places of the rest.
std::optional<DrawnSeats> draw_seats(const Observation& seen, const Tenant& tenant,
                                     const placement::Start& start, const DrawnSeats& earlier,
                                     const std::set<placement::Place>& others);

}  // namespace tercet::controller
