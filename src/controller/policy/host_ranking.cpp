#include "controller/policy/host_ranking.h"

#include <algorithm>

namespace tercet::controller {
namespace {

using placement::Fleet;
using placement::Place;
using Suspicion = Health::Suspicion;

// How many more learners than the average one machine is given at a time, if others have room.
constexpr size_t kBuildsOverShare = 2;

// What speaks against a host or its machine, least first. Any suspicion weighs more than all of
// these. Up to kBusiest, it grows with the learners that the machine has beyond its share.
enum Drawback : unsigned { kBusiest = 32, kBesideLeaver, kStrained, kDrawbacks };

unsigned drawback_of(const Fleet& fleet, const placement::Replacement& replacement, Place place) {
  // What ails a host often ails its whole machine, whose other hosts may not have been accused yet.
  if (replacement.leaving && fleet.can_spare_a_machine() &&
      fleet.share_machine(*replacement.leaving, place)) {
    return kBesideLeaver;
  }
  // The emptiest hosts are often all on one machine, which has just come back. It would be sent the
  // snapshots of every guest of the next machine to fail, and they would all wait for its network.
  // This is a matter of degree: learners stay in their zone, whose machines may all be over the
  // share.
  const size_t builds = fleet.learners_on(fleet.host(place).capacity->machine);
  const size_t share = fleet.learners() / fleet.machines();
  return std::min<unsigned>((builds - std::min(builds, share)) / kBuildsOverShare, kBusiest);
}

// A zone that vanishes, or is cut from the gateway's, closes no link, so its hosts stay open.
bool may_be_out_of_reach(const Observation& seen, const Guest& guest,
                         const placement::Replacement& replacement, Place place) {
  const auto is_cut = [&](Place each) {
    return seen.health.is_path_broken(guest.assignment().gateway, seen.fleet.host(each).id);
  };
  if (is_cut(place)) return true;
  if (!replacement.leaving || !seen.fleet.share_zone(*replacement.leaving, place)) return false;
  return is_cut(*replacement.leaving) || seen.health.is_overdue(seen.fleet.host(place).id);
}

}  // namespace

placement::Penalty rank_host(const Observation& seen, const Guest& guest,
                             const placement::Replacement& replacement, bool urgent, Place place) {
  const Suspicion suspicion = seen.health.suspicion(place, guest.tenant(), seen.now);
  if (suspicion >= Suspicion::kPresent && !urgent) return std::nullopt;
  if (suspicion == Suspicion::kHungDisk && replacement.leaving &&
      seen.health.has_hung_disk(seen.fleet.host(*replacement.leaving).id)) {
    return std::nullopt;
  }
  if (guest.has_forgotten(seen.fleet.host(place).id)) return std::nullopt;
  // Not in a calm, or a tenant could herd others' replicas by straining hosts.
  const bool is_strained =
      seen.health.is_stormy() && seen.health.lacks_headroom(seen.fleet.host(place).id, seen.now);

  const bool is_grave =
      suspicion >= Suspicion::kPresent || may_be_out_of_reach(seen, guest, replacement, place);
  return (is_grave ? placement::kGravePenalty : 0) + static_cast<unsigned>(suspicion) * kDrawbacks +
         (is_strained ? kStrained : drawback_of(seen.fleet, replacement, place));
}

std::optional<Place> find_host(const Observation& seen, const Guest& guest,
                               const placement::Replacement& replacement, bool urgent) {
  return choose_best_learner(seen.fleet, replacement, [&](Place place) {
    return rank_host(seen, guest, replacement, urgent, place);
  });
}

std::optional<std::vector<Place>> find_first_seats(const Observation& seen, const Tenant& tenant,
                                                   const placement::Start& start,
                                                   const placement::Avoid& avoid) {
  for (const Suspicion most :
       {Suspicion::kNone, Suspicion::kPast, Suspicion::kPresent, Suspicion::kHungDisk}) {
    const auto seats = choose_seats(seen.fleet, start, [&](Place place) {
      return (avoid && avoid(place)) || seen.health.suspicion(place, tenant, seen.now) > most;
    });
    if (seats) return seats;
  }
  return std::nullopt;
}

}  // namespace tercet::controller
