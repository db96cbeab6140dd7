// The parts of `tercet restore` that go through the archive.

#pragma once

#include "tools/client/cluster.h"

namespace tercet::cli {

// In Unix time.
Result<double> parse_past_time(const std::string& text);

Result<api::GuestView> restore_from_archive(const client::Cluster& cluster, const std::string& name,
                                            const api::ArchiveRestoreRequest& request);

// Every guest of the cluster that the archivers served before this one. It prints a line for each.
Result<> restore_site(const std::function<Result<client::Cluster>()>& open_cluster,
                      const api::ArchiveRestoreRequest& terms, bool json);

// Prints what was brought back, and whether it serves.
std::string describe_restored(const api::GuestView& guest);
void announce_state(const api::GuestView& guest);

}  // namespace tercet::cli
