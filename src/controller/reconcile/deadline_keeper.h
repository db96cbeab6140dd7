// Keeps the deadline that DeadlinePolicy chooses in etcd, where gateways follow it.
#pragma once

#include "controller/policy/deadline_policy.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class DeadlineKeeper {
 public:
  DeadlineKeeper(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
                 const ClusterState& state);

  void tick();
  Duration deadline() const { return policy_.record().deadline; }

 private:
  const cluster::Context& context_;
  CommitChain& chain_;
  const ClusterState& state_;
  DeadlinePolicy policy_;
  RealTime next_sample_;
};

}  // namespace tercet::controller
