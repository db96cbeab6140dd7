// What an operator must do about archivers, by the status.
#pragma once

#include "tools/fleet/selection.h"

namespace tercet::fleet {

// One paragraph for each set that is too small or that guests wait for, and for each archiver that
// does not count. Each names the command that ends that.
std::vector<std::string> advise_on_archivers(const api::ClusterView& status);
// Requires: it is up, and does not count.
std::string advise_on_restarted(const api::ClusterView& status, const api::ArchiverView& archiver);

// An archiver that restarts counts only once it has heard its peers. So with one of those down, its
// set would be left with no majority.
Result<> check_archivers_may_restart(const api::ClusterView& status,
                                     const MachineSelection& selection);

}  // namespace tercet::fleet
