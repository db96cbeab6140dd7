// Beginning and ending a guest's review, as commands do it.

#pragma once

#include "tools/client/cluster.h"
#include "tools/tenant/backup_password.h"

namespace tercet::cli {

// Fails if a fork has a call held, or is about to make one.
Result<> check_review_is_over(const client::Cluster& cluster, const std::string& name,
                              bool accepts_timers);
// These two return once the guest's gateway has heard.
Result<> end_review(const client::Cluster& cluster, const std::string& name);
Result<> accept_keys(const client::Cluster& cluster, const std::string& name);

// For `tercet stop --backup`. The guest takes no request and makes no call from before the backup
// until `stop`, so the file lacks nothing. If either fails, the guest serves on.
Result<> back_up_and_stop(const client::Cluster& cluster, const std::string& name,
                          const std::string& file, const BackupPassword& password,
                          const std::function<Result<>(const api::StopRequest&)>& stop);
// Whether this cluster has stopped a guest with that state, whatever its file says.
Result<bool> is_final(const client::Cluster& cluster, const api::BackupFile& backup);

}  // namespace tercet::cli
