// Keeps in etcd what gateways need to judge steps: the operator's deadline, and the bystanders.
//
// Whoever can slow all bystanders signals to every guest, with no meter. So they are the
// controllers whose machines have no host, gateway or archiver, and there are at least two or none.
// Controllers that the operator has given a shared disk take their place, wherever they are.
#pragma once

#include "controller/state/cluster_state.h"

namespace tercet::controller {

class TimingKeeper {
 public:
  TimingKeeper(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
               const ClusterState& state);

  void tick();
  Duration deadline() const { return record_.deadline; }
  const std::vector<BystanderAddress>& bystanders() const { return record_.bystanders; }

 private:
  std::vector<BystanderAddress> choose_bystanders() const;

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  CommitChain& chain_;
  const ClusterState& state_;
  std::optional<cluster::DeadlineRecord> stored_;
  cluster::DeadlineRecord record_;
  RealTime next_look_;
};

}  // namespace tercet::controller
