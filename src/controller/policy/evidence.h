// What the hosts' disks prove about a guest that etcd does not list. docs/rebuild.md has the
// argument. This reads no clock and changes nothing.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/records/records.h"
#include "common/base/result.h"
#include "common/model/holding.h"

namespace tercet::controller {

// etcd may have counted on after the hosts last heard from it, but not this far.
constexpr uint64_t kLeap = 1 << 20;

struct Evidence {
  const std::map<HostId, ReplicaOnDisk>& holdings;  // Of one guest. Not empty.
  const std::set<HostId>& answered;                 // Whether or not they hold it.
  const std::set<HostId>& lost;                     // The operator says that their disks are gone.
};

// What etcd is to say of the guest. Its numbers are beyond all that the lost etcd gave out.
struct Revival {
  GuestSpec spec;
  std::vector<HostId> seats;
  Epoch epoch;
  uint64_t version = 0;
  Lineage lineage;
  bool forced = false;
  std::optional<Lineage> rebuilt_from;  // See GuestRecord.
};

const ReplicaConfig& newest_config(const std::map<HostId, ReplicaOnDisk>& holdings);

// Whether a controller that remembers this lineage of a guest knows of nothing that its record
// lacks. A recovery that was forced on the seats from which the guest was then rebuilt, and was on
// none of their disks, has not taken place.
bool accounts_for(const cluster::GuestRecord& record, const Lineage& remembered);

// Seats from which a recovery gets every acknowledged input. Otherwise the error says what is in
// doubt, and what would settle it.
Result<Revival> prove(const Evidence& evidence, WallTime now);
// The best that can be had without a proof.
Result<Revival> guess(const Evidence& evidence, WallTime now);

}  // namespace tercet::controller
