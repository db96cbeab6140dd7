// What a host says that it keeps can suspend a guest, or bring one back, and only the disks may
// know of what etcd has lost. So each replica config bears the controllers' seal, which the host
// hands back. A host can then claim only what it was once told.
//
// A seal's first half covers the config's place in its guest's history, which is all that a report
// of kept replicas holds. A second half covers the rest: the settings and the seats.
//
// Behind the two, and covered by the second, come the guest's KnownTokens. Only a rebuild reads
// them. They are not in the settings, since those of an older guest can have no new field.
#pragma once

#include "common/base/bytes.h"
#include "common/model/known_token.h"
#include "common/model/replica_config.h"

namespace tercet::controller {

// `spec_hash` is the SHA-256 of the config's encoded spec.
Bytes seal_of(ByteView key, const HostId& host, const ReplicaConfig& config, ByteView spec_hash,
              const std::vector<KnownToken>& tokens = {});
// What its seal says, be that true or not.
std::vector<KnownToken> tokens_in(const ReplicaConfig& config);
bool is_sealed(ByteView key, const HostId& host, const KeptReplica& replica);
bool is_wholly_sealed(ByteView key, const HostId& host, const ReplicaConfig& config);

}  // namespace tercet::controller
