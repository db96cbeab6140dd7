// Which guests keep a standby, and on which host.
//
// While a seat is down, its guest's inputs wait for a new replica. With 512 MiB of state that takes
// 2.6 s on a network of 200 MiB/s, before a page of it has been put in memory. So a guest that is
// too large to be built within the pause has a fourth replica, built beforehand and without hurry.
// The standby follows the log and runs the guest, and counts for nothing until it is made the
// learner: see replacement_policy.h. Placement counts it like a seat.
//
// After a failover the next standby takes as long as a copy does. So a guest that is very large,
// or slow to build, has a second one, its reserve, wherever there is room that nothing else wants:
// see placement/reserves.h. Any guest may have one for a moment, to race its learner.
#pragma once

#include <optional>
#include <set>

#include "controller/placement/reserves.h"
#include "controller/policy/observation.h"

namespace tercet::controller {

// A smaller program is fetched and translated in under a tenth of a second.
constexpr uint64_t kSmallestProgramWithStandby = 16 << 20;
// A smaller snapshot arrives in under a second, even with a third of its machine's usual budget.
constexpr uint16_t kSmallestSnapshotMibWithStandby = 64;
// Of snapshot and program together. Less arrives in 0.7 s, with the whole of the usual budget.
constexpr uint64_t kSmallestGuestWithReserve = 128 << 20;

// Its limits let it hold more than a guest with the default ones. It can fill that at any moment,
// so it has a standby from the start, and a tenant may deploy it only if a host can be that.
bool has_raised_limits(const GuestSpec& spec);
bool needs_standby(const Guest& guest);

// The host of a standby or a reserve that is worth calling on, for any seat.
std::optional<HostId> find_sound_standby(const Observation& seen, const Guest& guest);
// It is sound, and has been ready for longer than a learner that is just as far takes to say so.
bool has_a_ready_reserve(const Observation& seen, const Guest& guest);
// Whether its learner could stay on its host as its reserve.
bool can_put_learner_in_reserve(const Observation& seen, const placement::Reserves& reserves,
                                const Guest& guest);
bool stands_by_on(const Guest& guest, const HostId& host);
// Whether the seat that its learner is about to take should stay on as its standby.
bool should_keep_leaver(const Observation& seen, const Guest& guest);
bool should_drop_standby(const Observation& seen, const Guest& guest);
// Whether it lacks one, and this is a good time to build one.
bool should_add_standby(const Observation& seen, const Guest& guest);
// `building` are the guests whose standbys are being built. Their machines' budgets are in use.
std::optional<placement::Place> find_standby_host(const Observation& seen, const Guest& guest,
                                                  const std::set<GuestId>& building);

bool should_drop_reserve(const Observation& seen, const placement::Reserves& reserves,
                         const Guest& guest);
bool should_add_reserve(const Observation& seen, const Guest& guest);
std::optional<placement::Place> find_reserve_host(const Observation& seen,
                                                  const placement::Reserves& reserves,
                                                  const Guest& guest,
                                                  const std::set<GuestId>& building);

}  // namespace tercet::controller
