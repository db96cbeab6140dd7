// Making room: when no hosts will do for a start or a replacement, a few other replicas can often
// step aside. Each move is an ordinary swap, so it obeys the rule throughout and pauses nobody.
#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "controller/placement/choice.h"

namespace tercet::placement {

struct Move {
  GuestId guest;
  Place from = 0;
  Place to = 0;
};

using Goal = std::variant<Start, Replacement>;
using Movable = std::function<bool(GuestId)>;

// At most three moves, to be made one after the other, that make `goal` possible. The search is
// bounded, and random by `seed`: it is empty if it found none. It leaves `fleet` as it was.
std::vector<Move> make_room(Fleet& fleet, const Goal& goal, const Movable& movable, uint64_t seed);

// As if the move had been made.
void apply(Fleet& fleet, const Move& move);

// Whether no host could have the fourth replica of a guest with this footprint. Leaves `fleet` as
// it was.
bool lacks_room_for_standby(Fleet& fleet, GuestId guest, const Footprint& footprint);

}  // namespace tercet::placement
