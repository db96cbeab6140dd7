// Tells the hosts of each machine of each other's snapshot transfers, so that together they keep to
// the machine's budget: see host::TransferBudget. Without a leader, each goes by what it last
// heard.
#pragma once

#include <map>
#include <string>

#include "controller/state/cluster_state.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class TransferTally {
 public:
  TransferTally(Loop& loop, const ClusterState& state, FailureDetector& detector)
      : loop_(loop), state_(state), detector_(detector) {}

  void hear(const HostId& from, const cluster::TransferWeight& transfers);

 private:
  struct Claim {
    uint32_t weight = 0;
    RealTime heard_at;
  };

  Loop& loop_;
  const ClusterState& state_;
  FailureDetector& detector_;
  std::map<std::string, std::map<HostId, Claim>> machines_;
};

}  // namespace tercet::controller
