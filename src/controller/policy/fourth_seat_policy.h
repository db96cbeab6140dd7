// What is different for a guest that has four seats.
//
// One bad seat of four holds nobody up, so it gets no learner. It is given time to come back, and
// is then retired, which takes one sync. The guest has three seats again, and a standby is built as
// at its start. A dead seat must not stay until that is ready: a new gateway reads three logs of
// four, but only two of three, so only a guest without it can lose another host with its gateway.
#pragma once

#include <optional>
#include <vector>

#include "controller/policy/seat_need.h"

namespace tercet::controller {

// It has four seats and no learner, and to do without this one would neither pause it nor leave
// too few to save.
bool may_retire(const Guest& guest, const HostId& seat);
// One that may be retired, and is not worth waiting for.
std::optional<HostId> find_seat_to_retire(const Observation& seen, const Guest& guest);
// One of its four seats is in trouble, and the other three are well.
bool can_wait_for_its_bad_seat(const Observation& seen, const Guest& guest);

// What `assignment`, which the guest has or is about to have, needs as its next_zone_mates.
std::vector<HostId> choose_zone_mates(const placement::Fleet& fleet, const Guest& guest,
                                      const Assignment& assignment);

}  // namespace tercet::controller
