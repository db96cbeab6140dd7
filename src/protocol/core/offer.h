// A proposal that a seat makes in advance.
//
// A seat that has synced its whole log is not behind at all, however long the guest then stays
// idle. Until `grace` after the next entry it is at most `grace` behind, whatever happens to its
// host. So it can say at once that it proposes the anchor for whatever is sealed by then.
#pragma once

#include <algorithm>

#include "common/spec/spec.h"
#include "protocol/core/entry.h"

namespace tercet::protocol {

struct Offer {
  VirtualTime from;  // The seat's last proposal, since proposals never decrease.
  VirtualTime until = VirtualTime::max();

  // An entry that the seat had not synced when it offered.
  void note(const Entry& entry, const Timing& timing) {
    until = std::min(until, entry.anchor + timing.grace);
  }
  bool covers(VirtualTime anchor) const { return from <= anchor && anchor <= until; }
};

}  // namespace tercet::protocol
