// A host refuses a disk on which some replica would need the engine of an earlier release.
//
// Only the state from which a replica starts decides that. A disk that the last release has
// migrated still has settings of earlier formats, and may have their entries from before the
// snapshot.
#pragma once

#include <map>

#include "host/core/group_log.h"

namespace tercet::host {

// Blocks. `records` is what `log` has read.
Result<> check_disk_format(Disk& disk, const GroupLog& log,
                           const std::map<GuestId, GroupLog::Records>& records);

}  // namespace tercet::host
