// Raises the cluster's format once every node knows a newer one, and then each guest's in turn.
#pragma once

#include "controller/recovery/rebuilder.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class FormatRaiser {
 public:
  FormatRaiser(const cluster::Context& context, const cluster::Mirror& mirror, ClusterState& state,
               const Rebuilder& rebuilder, const RegisterReplicator& replicator,
               const ArchiverSets& archivers);

  void tick();
  // Before a guest is added, which keeps the costs and the rules of the format that it starts in.
  void raise_now();

 private:
  bool may_await_old_hosts() const;
  bool are_archivers_whole() const;
  Format newest_known_to_all() const;
  Format newest_in_a_log() const;
  void raise_one_guest();

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  ClusterState& state_;
  const Rebuilder& rebuilder_;
  const RegisterReplicator& replicator_;
  const ArchiverSets& archivers_;
  RealTime next_look_;
  RealTime next_search_;  // For a guest to raise.
};

}  // namespace tercet::controller
