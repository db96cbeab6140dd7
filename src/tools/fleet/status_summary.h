// The opening of `tercet status`.
#pragma once

#include <string>

#include "tools/client/cluster.h"

namespace tercet::fleet {

std::string release_of(const api::NodeView& node);

// Though the cluster has some, or the guest had.
bool lacks_archivers(const api::ClusterView& status, const api::GuestView& guest);

// At most 20 lines, however large the cluster and however much of it has failed.
std::string summarize_status(const api::ClusterView& status);

// A phrase for each member that could not take part in a write.
Result<std::vector<std::string>> find_etcd_faults(const client::Cluster& cluster);

}  // namespace tercet::fleet
