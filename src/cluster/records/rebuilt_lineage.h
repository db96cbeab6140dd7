// What a rebuild does to a guest's lineage.
#pragma once

#include "cluster/records/records.h"

namespace tercet::cluster {

// etcd may have counted on after the hosts last heard from it, but not this far.
constexpr uint64_t kLeap = 1 << 20;

// Whether a node that remembers this lineage of a guest knows of nothing that its record lacks. A
// recovery that was forced on the seats from which the guest was then rebuilt, and was on none of
// their disks, has not taken place.
inline bool accounts_for(const GuestRecord& record, const Lineage& remembered) {
  if (record.lineage.continues(remembered)) return true;
  const std::optional<Lineage>& disks = record.rebuilt_from;
  // An earlier rebuild that no disk heard of has leapt from the same seats.
  return disks && remembered.forced_recoveries > disks->forced_recoveries &&
         remembered.first_seats == disks->first_seats &&
         (remembered.swaps == disks->swaps || remembered.swaps == disks->swaps + kLeap);
}

}  // namespace tercet::cluster
