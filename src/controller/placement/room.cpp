#include "controller/placement/room.h"

#include <algorithm>
#include <random>

#include "common/base/overloaded.h"

namespace tercet::placement {
namespace {

constexpr size_t kMaxMoves = 3;
constexpr size_t kWalksOfEachLength = 48;

bool is_possible(const Fleet& fleet, const Goal& goal) {
  return std::visit(Overloaded{[&](const Start& start) { return can_start(fleet, start); },
                               [&](const Replacement& seat) { return can_replace(fleet, seat); }},
                    goal);
}

// Moves shift free slots about, and make no more of them.
bool has_enough_slots(const Fleet& fleet, const Goal& goal) {
  const auto* start = std::get_if<Start>(&goal);
  const size_t wanted = start ? start->seats : 1;
  size_t free = 0;
  for (const auto& [pressure, scrambled, place] : fleet.vacancies()) {
    free += fleet.host(place).capacity->slots - fleet.host(place).guests.size();
    if (free >= wanted) return true;
  }
  return false;
}

std::optional<Move> draw_move(const Fleet& fleet, const Movable& movable,
                              const std::vector<Move>& earlier, std::mt19937_64& random) {
  const auto from = static_cast<Place>(random() % fleet.hosts().size());
  const Fleet::Host& host = fleet.host(from);
  if (!host.open || host.guests.empty()) return std::nullopt;
  const GuestId guest = host.guests[random() % host.guests.size()];
  const Footprint& footprint = fleet.footprint(guest);
  // A guest with a fourth replica is mostly large, and slow to move.
  if (footprint.learner || footprint.fourth() || !movable(guest)) return std::nullopt;
  // The slot that an earlier move freed may be what the goal needs, or what this move needs.
  const bool keep_freed = random() % 2 == 0;
  const std::optional<Place> to = choose_learner(fleet, {guest, from}, [&](Place place) {
    return (keep_freed && std::ranges::count(earlier, place, &Move::from) != 0) ||
           !keeps_zones(fleet, {guest, from}, place);
  });
  return to ? std::optional(Move{guest, from, *to}) : std::nullopt;
}

}  // namespace

bool lacks_room_for_standby(Fleet& fleet, GuestId guest, const Footprint& footprint) {
  const auto found = fleet.guests().find(guest);
  const auto before = found == fleet.guests().end() ? std::nullopt : std::optional(found->second);
  fleet.put(guest, footprint.without_fourth());
  const bool has_room = can_replace(fleet, {guest});
  before ? fleet.put(guest, *before) : fleet.erase(guest);
  return !has_room;
}

void apply(Fleet& fleet, const Move& move) {
  Footprint footprint = fleet.footprint(move.guest);
  std::ranges::replace(footprint.seats, move.from, move.to);
  fleet.put(move.guest, std::move(footprint));
}

std::vector<Move> make_room(Fleet& fleet, const Goal& goal, const Movable& movable, uint64_t seed) {
  if (!has_enough_slots(fleet, goal)) return {};
  const auto* stuck = std::get_if<Replacement>(&goal);
  const auto other = [&](GuestId guest) {
    return !(stuck && stuck->guest == guest) && movable(guest);
  };
  std::mt19937_64 random(seed);
  // Short walks first, so that few replicas move.
  for (size_t walk = 0; walk < kMaxMoves * kWalksOfEachLength; ++walk) {
    std::vector<Move> moves;
    bool possible = false;
    for (size_t step = 0; step <= walk / kWalksOfEachLength && !possible; ++step) {
      const std::optional<Move> move = draw_move(fleet, other, moves, random);
      if (!move) continue;
      apply(fleet, moves.emplace_back(*move));
      possible = is_possible(fleet, goal);
    }
    for (auto move = moves.rbegin(); move != moves.rend(); ++move) {
      apply(fleet, {move->guest, move->to, move->from});
    }
    if (possible) return moves;
  }
  return {};
}

}  // namespace tercet::placement
