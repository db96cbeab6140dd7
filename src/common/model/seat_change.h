// The one change of a guest's seats that an assignment can have under way.
//
//   a swap         the learner joins, and the seat that it replaces leaves
//   a fourth seat  the standby joins
//   a retirement   one of four seats leaves
//   new zones      nobody joins or leaves, and only the zone mates change
//
// All go the same way. The gateway requires a quorum of the seats both before and after, and says
// so when all that is saved is on the latter: see GuestReport::wants_swap. The controller then
// records with_change_made().
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "common/model/assignment.h"

namespace tercet {

struct SeatChange {
  std::optional<HostId> leaver;
  std::optional<Member> joiner;
};

std::optional<SeatChange> pending_change(const Assignment& assignment);
Assignment with_change_made(Assignment assignment);

// Four mates are two pairs, and fewer are in one zone. Either list may be empty.
std::array<std::vector<HostId>, 2> by_zone(const std::vector<HostId>& zone_mates);
// How many of these hosts there are, if the mates of each zone count as one.
size_t count_mates_once(const std::vector<HostId>& hosts, const std::vector<HostId>& zone_mates);

// Which of four seats is the one more than three. Without it the others are in the most zones.
std::optional<HostId> fourth_seat(const Assignment& assignment);
// All seats but that.
std::vector<HostId> first_three_seats(const Assignment& assignment);

// Whether the seats of which `is_there` holds are enough to save an input.
bool can_save(const Assignment& assignment, const std::function<bool(const Member&)>& is_there);

// How many of so many seats can be lost, whichever they are, with every saved input still on one.
constexpr size_t tolerated_losses(size_t seats) { return seats > 1 ? kQuorum - 1 : 0; }

}  // namespace tercet
