// Beginning and ending a guest's review, as commands do it.

#pragma once

#include "tools/client/cluster.h"

namespace tercet::cli {

// Returns once the guest's gateway takes requests again.
Result<> end_review(const client::Cluster& cluster, const std::string& name);

// For `tercet stop --backup`. The guest takes no request and makes no call from before the backup
// until `stop`, so the file lacks nothing. If either fails, the guest serves on.
Result<> back_up_and_stop(const client::Cluster& cluster, const std::string& name,
                          const std::string& file, const std::function<Result<>()>& stop);

}  // namespace tercet::cli
