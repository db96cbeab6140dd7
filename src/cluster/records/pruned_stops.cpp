#include "cluster/records/pruned_stops.h"

#include <algorithm>

namespace tercet::cluster::format5 {

void PrunedStops::add(GuestId guest, uint64_t forced_recoveries) {
  Range joined{guest.value, guest.value, forced_recoveries};
  std::erase_if(ranges, [&](const Range& range) {
    if (range.forced_recoveries != forced_recoveries || range.last + 1 < guest.value ||
        range.first > guest.value + 1) {
      return false;
    }
    joined.first = std::min(joined.first, range.first);
    joined.last = std::max(joined.last, range.last);
    return true;
  });
  ranges.push_back(joined);
}

std::optional<uint64_t> PrunedStops::forced_recoveries_of(GuestId guest) const {
  std::optional<uint64_t> most;
  for (const Range& range : ranges) {
    if (range.first <= guest.value && guest.value <= range.last)
      most = std::max(most.value_or(0), range.forced_recoveries);
  }
  return most;
}

}  // namespace tercet::cluster::format5
