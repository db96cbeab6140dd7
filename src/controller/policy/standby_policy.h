// Which guests have four replicas, and where the fourth is built.
//
// While fewer than three seats vote, a guest's inputs wait for a new replica. With 512 MiB of state
// that takes 2.6 s on a network of 200 MiB/s. So a guest that is too large to be built within the
// pause has four seats, and so has one whose tenant wants no pause at all.
//
// Any other guest gets a fourth replica as a precaution, where there is room to spare. Each pause
// of a guest with three seats begins when one host chooses, so a neighbour that crashes its host
// again and again passes a key in three minutes. And more voters make a guest in debt slip less.
//
// Every guest starts with three. The fourth is built beside them without hurry, and is called the
// standby until it has caught up and is seated.  If a seat fails first,
// the standby is made the learner: see replacement_policy.h.
//
// One bad seat of four holds nobody up, so it gets no learner. It is given time to come back, and
// is then retired, which takes one sync. The guest has three seats again, and a standby is built as
// at its start. A dead seat must not stay until that is ready: a new gateway reads three logs of
// four, but only two of three, so only a guest without it can lose another host with its gateway.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "controller/policy/seat_need.h"

namespace tercet::controller {

// A smaller program is fetched and translated in under a tenth of a second.
constexpr uint64_t kSmallestProgramWithStandby = 16 << 20;
// A smaller snapshot arrives in under a second, even with a third of its machine's usual budget.
constexpr uint16_t kSmallestSnapshotMibWithStandby = 64;

// A build takes the budgets of two machines. More at once would only make each of them slower.
inline size_t most_planned_builds(const placement::Fleet& fleet) {
  return std::max<size_t>(4, fleet.machines() / 2);
}

bool needs_four_replicas(const Guest& guest);
// It needs them, or is to have them as a precaution.
bool wants_four_replicas(const Guest& guest, RealTime now);
// What follows from a report that is about to take the place of the guest's last.
Guest::Precaution precaution_after(const Guest& guest, const GuestReport& report, RealTime now);
// A new leader does not know why the guest has a fourth replica, or since when.
Guest::Precaution inherited_precaution(const Guest& guest, RealTime now);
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

// It has four seats and no learner, and to do without this one would neither pause it nor leave
// too few to save.
bool may_retire(const placement::Fleet& fleet, const Guest& guest, const HostId& seat);
// One that may be retired, and is not worth waiting for.
std::optional<HostId> find_seat_to_retire(const Observation& seen, const Guest& guest);
// One of its four seats is in trouble, and the other three are well.
bool can_wait_for_its_bad_seat(const Observation& seen, const Guest& guest);

}  // namespace tercet::controller
