// What may be believed of what hosts say that their disks hold of one guest.
//
// An intruder on one host can write anything there. If that were believed, it could give its own
// guest another tenant's name, and be sent that tenant's callers after a rebuild. So settings are
// believed only under a whole seal, or from two disks. The second way is for a cluster that has
// lost its `seal.key` too.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/model/holding.h"
#include "common/model/known_token.h"

namespace tercet::controller {

struct VerifiedClaims {
  // Not empty. If `is_proven`, they all have the newest settings that may be believed.
  std::map<HostId, ReplicaOnDisk> holdings;
  std::set<HostId> discredited;  // What these said cannot be true. They count as lost disks.
  bool is_proven = false;
  std::vector<KnownToken> tokens;  // Never on one host's word: they open callers' replies.
};

// `claims` is not empty.
VerifiedClaims weigh_claims(ByteView seal_key, std::map<HostId, ReplicaOnDisk> claims);

}  // namespace tercet::controller
