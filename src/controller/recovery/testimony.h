// What may be believed of what hosts say that their disks hold of one guest.
//
// An intruder on one host can write anything there. If that were believed, it could give its own
// guest another tenant's name, and be sent that tenant's callers after a rebuild. So settings are
// believed only under a whole seal, or from two disks. The second way is for replica configs from
// before format 3, and for a cluster that has lost its `seal.key` too. Under such an older seal,
// the one seat that heard of the last change is not believed. If it names only a new token
// for callers, the guest is closed to all of them. Of anything else, only the operator can say
// whether that change was made.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/model/holding.h"
#include "common/model/known_token.h"

namespace tercet::controller {

struct VerifiedClaims {
  // Not empty. If `is_proven`, they all have the newest settings that may be believed.
  std::map<HostId, ReplicaOnDisk> holdings;
  std::set<HostId> discredited;  // What these said cannot be true. They count as lost disks.
  bool is_proven = false;
  // If it is not proven only because this host alone has the last settings. `holdings` then have
  // those, and a second disk agrees on the guest's names.
  std::optional<HostId> sole_witness;
  std::vector<std::string> unattested;  // The settings in which that disk differs.
  std::vector<KnownToken> tokens;       // Never on one host's word: they open callers' replies.
};

// `claims` is not empty.
VerifiedClaims weigh_claims(ByteView seal_key, std::map<HostId, ReplicaOnDisk> claims);

}  // namespace tercet::controller
