// The opening of `tercet status`.
#pragma once

#include <string>

#include "cluster/api/status.h"

namespace tercet::fleet {

// Though the cluster has some, or the guest had.
bool lacks_archivers(const api::ClusterView& status, const api::GuestView& guest);

// At most 20 lines, however large the cluster and however much of it has failed.
std::string summarize_status(const api::ClusterView& status);

}  // namespace tercet::fleet
