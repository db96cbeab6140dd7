// Finds the moves that put a guest's seats in different zones again, and keep tenants apart again,
// after those rules have had to yield to a failure or a crowd. Each is an ordinary swap, which its
// guest cannot see.
#pragma once

#include <optional>

#include "controller/placement/choice.h"
#include "controller/placement/room.h"

namespace tercet::placement {

class Separator {
 public:
  // Whether a move may be made, for reasons that placement does not know of.
  using Permit = std::function<bool(const Move&)>;

  // Looks at the next few hosts for a seat that breaks a rule on hosts, and can go where it breaks
  // none. So every move leaves fewer yields, and a cluster that is too small is left in peace.
  // Only for a zone's sake does a move take a guest's last spare host, or a triple of a small
  // cluster's blueprint apart.
  std::optional<Move> next_move(const Fleet& fleet, const Permit& permit);

 private:
  Place cursor_ = 0;
  size_t guests_seen_ = 0;  // On that host, if it has more.
};

}  // namespace tercet::placement
