// Emptying hosts, for `tercet drain` and `tercet roll`.
#pragma once

#include "tools/client/cluster.h"

namespace tercet::fleet {

Result<> set_draining(const client::Cluster& cluster, const std::vector<std::string>& hosts,
                      bool draining);

// Returns once no gateway counts on any of these hosts, which must be draining.
Result<> await_drained(const client::Cluster& cluster, const std::vector<std::string>& hosts,
                       Duration patience);

}  // namespace tercet::fleet
