// The date, as the leader may give it to a guest.
//
// A restored guest counts the time from its backup to its GuestSpec::born as passed, and cannot
// take that back. By a leader's calendar that is an hour fast, it would fire an hour's timers.
#pragma once

#include "controller/state/cluster_state.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

// The leader's own, unless most machines that are up find that over a second off. Then it is the
// nearest with which they are content. A machine that has given no reading is content with any.
WallTime agreed_calendar(Loop& loop, const ClusterState& state, const FailureDetector& detector);

// Whether so few machines have told this leader their calendars that its own would prevail.
bool awaits_calendars(const ClusterState& state, const FailureDetector& detector);

}  // namespace tercet::controller
