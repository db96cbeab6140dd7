// All that a host may read and write in etcd. docs/access.md has the table.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/records/keys.h"
#include "cluster/records/records.h"
#include "common/base/identity.h"
#include "common/base/ids.h"
#include "common/runtime/store.h"

namespace tercet::cluster {

// Beside its own prefix, a host may list and watch these.
inline const std::string kFollowedByAll[] = {keys::kControllers, keys::kRevoked};

// Whether a host offers no more than its certificate allows, and from where that says.
Result<> check_claims(const HostRecord& record, const NodeIdentity& certified);

class HostRights {
 public:
  // `certified` is null in a cluster without TLS.
  HostRights(HostId host, const NodeIdentity* certified);

  const HostId& host() const { return host_; }
  // That of its replica configs, which some of the answers below depend on.
  const std::string& own_prefix() const { return own_prefix_; }

  bool may_follow(const std::string& prefix) const;
  // Of a listing with this prefix, it may see only the key itself: h1's is also h10's prefix.
  bool may_read_key(const std::string& key) const;
  // `own` is a new listing of its own prefix.
  Result<> check(const Store::Transaction& transaction, const Store::Listing& own) const;

 private:
  Result<> check(const Store::Write& write, Store::Revision expected,
                 const Store::Listing& own) const;
  Result<> check_record(ByteView value) const;

  const HostId host_;
  const std::optional<NodeIdentity> certified_;
  const std::string own_prefix_;
};

}  // namespace tercet::cluster
