// One sender against one fresh receiver, with every channel read at once.
#pragma once

#include "lab/leak/attacks.h"
#include "lab/leak/results.h"
#include "lab/leak/settings.h"
#include "tools/client/cluster.h"

namespace tercet::leak {

struct Trial {
  const Attack* attack = nullptr;
  std::string variant;  // A release rule, or one of the controls "none" and "paper".
};

// Nothing else may slow the cluster's hosts meanwhile: that would be a second sender.
Result<TrialResult> run_trial(const client::Cluster& cluster, const LeakSettings& settings,
                              const Trial& trial);

}  // namespace tercet::leak
