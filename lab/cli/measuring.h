// What bench, audit and leak share.
#pragma once

#include "lab/audit/audit.h"
#include "tools/command/common.h"

namespace tercet::cli {

// One of the guests that come with the program, from `folder` or else from beside the program.
Result<Bytes> example_guest(const std::string& name, const std::string& folder);

void show_progress(const std::string& line);

// A node that does not answer is only mentioned: its trace can be checked all the same.
void stop_recording(const client::Cluster& cluster);
// Checks the nodes' traces as they stand. They are copied into `folder`, if one is given.
Result<audit::AuditReport> audit_cluster(const client::Cluster& cluster,
                                         const audit::AuditOptions& options,
                                         const std::string& folder);
Result<audit::AuditReport> audit_files(const std::vector<std::string>& files,
                                       const audit::AuditOptions& options);
// Fails unless something was checked and all of it held.
Result<> verdict_on(const audit::AuditReport& report);

}  // namespace tercet::cli
