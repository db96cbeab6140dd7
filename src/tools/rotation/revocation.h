// Waits until a revocation is in force. Each node reads it from etcd by itself, so one that is cut
// off, or whose member of etcd has stalled, goes on accepting the revoked node.
#pragma once

#include <set>
#include <string>

#include "tools/client/cluster.h"

namespace tercet::rotation {

// `status` is from before the revocation. The error names each node that may still lack it.
Result<> await_revocation(const client::Cluster& cluster, const api::ClusterView& status,
                          const std::set<std::string>& revoked_before, const std::string& node);

}  // namespace tercet::rotation
