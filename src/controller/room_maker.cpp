#include "controller/room_maker.h"

#include <algorithm>

namespace tercet::controller {
namespace {

constexpr Duration kPlanLimit = 10s;

}  // namespace

bool RoomMaker::work_towards(const placement::Goal& goal) {
  if (!moves_.empty()) return true;
  const std::vector<placement::Move> moves = placement::make_room(
      ledger_.fleet(), goal, [this](GuestId id) { return is_movable(id); }, ++searches_);
  moves_.assign(moves.begin(), moves.end());
  deadline_ = context_.loop.now() + kPlanLimit;
  tick();
  return !moves_.empty();
}

bool RoomMaker::is_movable(GuestId id) const {
  const Guest& guest = *ledger_.find(id);
  const auto votes = [](const auto& entry) { return entry.second.state == ReplicaState::kVoting; };
  return guest.is(GuestState::kServing) && !guest.assignment().newcomer &&
         guest.record.assignment.forgotten.empty() && std::ranges::all_of(guest.spells, votes);
}

// Only starts each move. Once a newcomer is there, the seat keeper sees the swap through.
void RoomMaker::tick() {
  const placement::Fleet& fleet = ledger_.fleet();
  while (!moves_.empty()) {
    const placement::Move move = moves_.front();
    const Guest* guest = ledger_.find(move.guest);
    if (!guest || context_.loop.now() > deadline_) break;
    const placement::Footprint& footprint = fleet.footprint(move.guest);
    if (footprint.newcomer == move.to) return;
    if (std::ranges::count(footprint.seats, move.from) == 0) {
      moves_.pop_front();
      continue;
    }
    if (!is_movable(move.guest) || !can_be_newcomer(fleet, {move.guest, move.from}, move.to)) break;

    Assignment assignment = guest->assignment();
    assignment.newcomer = {ledger_.member_at(move.to), fleet.host(move.from).id};
    context_.log(fmt::format("{}: moving a replica from {} to {}, to make room", guest->name(),
                             fleet.host(move.from).id, fleet.host(move.to).id));
    return ledger_.reassign(move.guest, std::move(assignment));
  }
  moves_.clear();
}

}  // namespace tercet::controller
