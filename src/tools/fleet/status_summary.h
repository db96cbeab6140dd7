// The opening of `tercet status`.
#pragma once

#include <string>

#include "tools/client/cluster.h"

namespace tercet::fleet {

// Though the cluster has some, or the guest had.
bool lacks_archivers(const api::ClusterView& status, const api::GuestView& guest);

// At most 20 lines, however large the cluster and however much of it has failed.
std::string summarize_status(const api::ClusterView& status);

// A leader of format 4 or earlier knows neither kEtcdHealth nor kDrainForRoll.
bool has_current_leader(const api::ClusterView& status);
// A phrase for each member that could not take part in a write.
Result<std::vector<std::string>> find_etcd_faults(const client::Cluster& cluster,
                                                  const api::ClusterView& status);

}  // namespace tercet::fleet
