#include "controller/policy/fourth_seat_policy.h"

#include <algorithm>

#include "common/model/seat_change.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

bool is_well(const Observation& seen, const Guest& guest, const HostId& seat) {
  return guest.replica_on(seat).state == ReplicaState::kVoting &&
         need_of(seen, guest, seat).need < Need::kSlow;
}

bool is_worth_waiting_for(const Observation& seen, const Guest& guest, const HostId& seat) {
  const Guest::ReplicaStatus status = guest.replica_on(seat);
  const bool is_down = status.state == ReplicaState::kDown;
  if (guest.has_forgotten(seat) || seen.draining.contains(seat) ||
      (is_down && seen.health.has_hung_up(seat)))
    return false;
  if (seen.health.is_storm_raging() && !seen.health.is_down(seat)) return true;
  const int mib = guest.report->snapshot_mib;
  const Duration patience = status.state == ReplicaState::kCatchingUp
                                ? timings::kCatchUpPatience + mib * timings::kCatchUpPatiencePerMib
                                : timings::kLost + mib * timings::kFourthSeatPatiencePerMib;
  const RealTime since = status.state == ReplicaState::kVoting ? seen.health.disk_changed_at(seat)
                                                               : status.unsound_since;
  return seen.now - since < patience;
}

}  // namespace

bool may_retire(const Guest& guest, const HostId& seat) {
  const Assignment& assignment = guest.assignment();
  if (!assignment.has_four_seats() || assignment.learner || !guest.report) return false;
  const size_t others = std::ranges::count_if(assignment.seats, [&](const Member& other) {
    return other.host != seat && guest.votes_on(other.host);
  });
  return others >= (guest.votes_on(seat) ? kSeats : kQuorum);
}

std::optional<HostId> find_seat_to_retire(const Observation& seen, const Guest& guest) {
  for (const Member& seat : guest.assignment().seats) {
    if (may_retire(guest, seat.host) && !is_well(seen, guest, seat.host) &&
        !is_worth_waiting_for(seen, guest, seat.host))
      return seat.host;
  }
  return std::nullopt;
}

bool can_wait_for_its_bad_seat(const Observation& seen, const Guest& guest) {
  const auto does_well = [&](const Member& seat) {
    // One that has yet to vote under a new gateway is only replaying, and will do so soon.
    const Guest::ReplicaStatus status = guest.replica_on(seat.host);
    return is_well(seen, guest, seat.host) ||
           (status.state == ReplicaState::kCatchingUp && !status.has_voted &&
            need_of(seen, guest, seat.host).need < Need::kSlow);
  };
  return guest.assignment().has_four_seats() &&
         std::ranges::count_if(guest.assignment().seats, does_well) == kSeats;
}

std::vector<HostId> choose_zone_mates(const placement::Fleet& fleet, const Guest& guest,
                                      const Assignment& assignment) {
  if (fleet.zones() == 0 || !(assignment.has_four_seats() || assignment.standby)) return {};
  const std::vector<HostId> seats = with_change_made(assignment).seat_hosts();
  if (seats.size() < kMostSeats) return {};
  for (const HostId& seat : seats) {
    std::vector<HostId> mates;
    bool has_a_partner =
        false;  // Or a guest that is down to one seat could never seat its learner.
    for (const HostId& other : seats) {
      const auto here = fleet.find(seat), there = fleet.find(other);
      if (here && there && fleet.share_zone(*here, *there)) {
        mates.push_back(other);
      } else if (guest.replica_on(other).state != ReplicaState::kDown) {
        has_a_partner = true;
      }
    }
    if (mates.size() == 2 && (has_a_partner || !assignment.learner)) return mates;
  }
  return {};
}

}  // namespace tercet::controller
