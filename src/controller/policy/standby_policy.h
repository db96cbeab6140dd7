// Which guests have four replicas, and where the fourth is built.
//
// While fewer than three seats vote, a guest's inputs wait for a new replica. With 512 MiB of state
// that takes 2.6 s on a network of 200 MiB/s. So a guest that is too large to be built within the
// pause has four seats, and so has one whose tenant wants no pause at all.
//
// Every guest starts with three. The fourth is built beside them without hurry, and is called the
// standby until it has caught up and is seated. In format 3 it stays one. If a seat fails first,
// the standby is made the learner: see replacement_policy.h. fourth_seat_policy.h has the way back
// from four seats to three.
#pragma once

#include <optional>
#include <set>

#include "controller/policy/observation.h"

namespace tercet::controller {

// A smaller program is fetched and translated in under a tenth of a second.
constexpr uint64_t kSmallestProgramWithStandby = 16 << 20;
// A smaller snapshot arrives in under a second, even with a third of its machine's usual budget.
constexpr uint16_t kSmallestSnapshotMibWithStandby = 64;

bool needs_four_replicas(const Guest& guest);
// Whether a guest with these settings is refused if no host could have its fourth replica.
bool must_have_room_for_four(const placement::Fleet& fleet, const GuestSpec& spec, bool by_tenant);

// The host of its standby or reserve, if that is worth calling on for any seat.
std::optional<HostId> find_sound_standby(const Observation& seen, const Guest& guest);
bool stands_by_on(const Guest& guest, const HostId& host);
bool should_drop_standby(const Observation& seen, const Guest& guest);
// It has four seats and needs only three, and this is a good time to give one up.
bool has_a_needless_seat(const Observation& seen, const Guest& guest);
// Whether it lacks a fourth replica, and this is a good time to build one.
bool should_add_standby(const Observation& seen, const Guest& guest);
// Or the reserve's, if the guest has a learner.
// `building` are the guests whose standbys are being built. Their machines' budgets are in use.
std::optional<placement::Place> find_standby_host(const Observation& seen, const Guest& guest,
                                                  const std::set<GuestId>& building);

// A reserve races the learner of a paused guest, since only the learner's own host says that it
// advances. This one is sound, and has been ready for longer than the learner would take to say so.
bool has_a_ready_reserve(const Observation& seen, const Guest& guest);
bool should_drop_reserve(const Observation& seen, const Guest& guest);

}  // namespace tercet::controller
