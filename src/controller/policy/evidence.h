// What the hosts' disks prove about a guest that etcd does not list. docs/backups.md has the
// argument. This reads no clock and changes nothing.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/records/rebuilt_lineage.h"
#include "common/base/result.h"
#include "common/model/holding.h"

namespace tercet::controller {

using cluster::kLeap;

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

// Seats from which a recovery gets every acknowledged input. Otherwise the error says what is in
// doubt, and what would settle it.
Result<Revival> prove(const Evidence& evidence, WallTime now);
// The best that can be had without a proof.
Result<Revival> guess(const Evidence& evidence, WallTime now);

}  // namespace tercet::controller
