// A leader of format 5 unlists the large ledger that a restore replaces, and has its hosts keep it
// until the successor has fetched its blocks. This ends such a restore if the lead changes hands
// amid it. The format does not rise meanwhile, so that such a leader can still take over again.
#pragma once

#include "controller/state/cluster_state.h"

namespace tercet::controller::format5 {

bool has_ledger_set_aside(const cluster::Mirror& mirror);

// Deletes each ledger whose successor has all of its state. If the restore has ended in another
// way, the ledger's replicas stay on their hosts as kept replicas.
void end_finished_restores(const cluster::Mirror& mirror, ClusterState& state, CommitChain& chain);

}  // namespace tercet::controller::format5
