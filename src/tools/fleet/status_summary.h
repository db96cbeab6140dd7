// The opening of `tercet status`.
#pragma once

#include <string>

#include "cluster/api/status.h"

namespace tercet::fleet {

// At most 20 lines, however large the cluster and however much of it has failed.
std::string summarize_status(const api::ClusterView& status);

}  // namespace tercet::fleet
