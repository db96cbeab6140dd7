#include "common/model/seat_change.h"

#include <algorithm>

namespace tercet {

std::optional<SeatChange> pending_change(const Assignment& assignment) {
  if (const auto& learner = assignment.learner)
    return SeatChange{learner->replaces, learner->member};
  if (assignment.retiring) return SeatChange{.leaver = assignment.retiring};
  if (assignment.standby) return SeatChange{.joiner = assignment.standby->member};
  if (assignment.next_zone_mates != assignment.zone_mates) return SeatChange{};
  return std::nullopt;
}

Assignment with_change_made(Assignment assignment) {
  const auto [leaver, joiner] = pending_change(assignment).value_or(SeatChange{});
  std::vector<Member>& seats = assignment.seats;
  const auto place =
      leaver ? seats.erase(std::ranges::find(seats, *leaver, &Member::host)) : seats.end();
  if (joiner) {
    seats.insert(place, *joiner);
    assignment.learner = assignment.standby = std::nullopt;
  }
  assignment.retiring.reset();
  assignment.zone_mates = assignment.next_zone_mates;
  return assignment;
}

std::array<std::vector<HostId>, 2> by_zone(const std::vector<HostId>& zone_mates) {
  if (zone_mates.size() != kMostSeats) return {zone_mates, {}};
  return {{{zone_mates[0], zone_mates[1]}, {zone_mates[2], zone_mates[3]}}};
}

size_t count_mates_once(const std::vector<HostId>& hosts, const std::vector<HostId>& zone_mates) {
  size_t count = hosts.size();
  for (const std::vector<HostId>& zone : by_zone(zone_mates)) {
    const size_t mates = std::ranges::count_if(
        hosts, [&](const HostId& host) { return std::ranges::count(zone, host) > 0; });
    if (mates > 1) count -= mates - 1;
  }
  return count;
}

std::optional<HostId> fourth_seat(const Assignment& assignment) {
  if (!assignment.has_four_seats()) return std::nullopt;
  return assignment.zone_mates.empty() ? assignment.seats.back().host
                                       : assignment.zone_mates.back();
}

std::vector<HostId> first_three_seats(const Assignment& assignment) {
  std::vector<HostId> hosts = assignment.seat_hosts();
  std::erase(hosts, fourth_seat(assignment));
  return hosts;
}

bool can_save(const Assignment& assignment, const std::function<bool(const Member&)>& is_there) {
  std::vector<HostId> there;
  for (const Member& seat : assignment.seats) {
    if (is_there(seat)) there.push_back(seat.host);
  }
  return count_mates_once(there, assignment.zone_mates) >=
         std::min(assignment.seats.size(), kQuorum);
}

}  // namespace tercet
