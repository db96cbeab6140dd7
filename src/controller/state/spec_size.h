// How large a guest's spec may be.
//
// One transaction of etcd holds a spec seven times: as the guest's own, in the gateways' directory,
// and for each of five hosts. etcd refuses over 1.5 MiB, and the leader decides before it writes.
// So a spec that did not fit would hold up every later decision, of whichever tenant.
//
// The largest has three revisions with 24 KiB of settings and a feed's URL each, the names of
// headers as they were deployed, 40 KiB of former origins, 36 KiB of calls that were sent in a
// review, and 64 retired modules.
#pragma once

#include "common/base/result.h"
#include "common/spec/spec.h"

namespace tercet::controller {

constexpr size_t kLargestSpec = 192 << 10;

// Fails if what a tenant can make long takes more than 24 KiB. What the cluster adds grows with a
// restore, and does not count. Call it before any work that grows faster than the settings do.
Result<> check_size_of_settings(const GuestSpec& spec);

// Takes out what no command can be refused for, since it has gathered over many upgrades or was
// stored by an earlier release. The oldest former origins go, so a call that is still open to one
// of them ends as unknown at a new gateway. A token's hash that is too long to match any token
// becomes kClosedToCallers. No replica reads either.
void trim_to_size(GuestSpec& spec);

// Fails if it is larger than kLargestSpec even when trimmed.
Result<> check_size_of_spec(GuestSpec spec);

}  // namespace tercet::controller
