// The key attack of lab/key, against real processes.
#pragma once

#include "lab/leak/trial.h"

namespace tercet::leak {

// The first three of the status's hosts are the receiver's.
Result<TrialResult> run_key_trial(const client::Cluster& cluster, const api::ClusterView& status,
                                  const LeakSettings& settings, const Trial& trial);

}  // namespace tercet::leak
