// What the leader says of the cluster.
#pragma once

#include <string>

#include "controller/commands/status_snapshot.h"
#include "controller/reconcile/seat_reconciler.h"
#include "controller/recovery/kept_replicas.h"
#include "controller/state/cluster_state.h"
#include "controller/state/damaged_records.h"
#include "controller/state/failure_detector.h"
#include "controller/state/register_replicator.h"
#include "controller/state/slip_shares.h"

namespace tercet::controller {

class StatusReporter {
 public:
  StatusReporter(const cluster::Context& context, const cluster::Mirror& mirror,
                 const FailureDetector& detector, const CommitChain& chain,
                 const ClusterState& state, const Health& health, const SeatReconciler& seats,
                 const KeptReplicas& kept, const SlipShares& shares, const DamagedRecords& damaged,
                 const RegisterReplicator& replicator)
      : context_(context),
        mirror_(mirror),
        detector_(detector),
        chain_(chain),
        state_(state),
        health_(health),
        seats_(seats),
        kept_(kept),
        shares_(shares),
        damaged_(damaged),
        replicator_(replicator) {}

  StatusSnapshot snapshot(const cluster::ControllerRecord& self) const;
  // With the hosts, gateways and controllers, and nothing else.
  Status status_of_nodes(const cluster::ControllerRecord& self) const;
  Status status_of_gateways(
      const cluster::ControllerRecord& self) const;  // And of the controllers.
  // With that tenant's guests, and nothing else.
  Status status_of(const Tenant& tenant) const;
  Outcome<GuestStatus> guest_status(const std::string& name) const;
  GuestStatus describe(const Guest& guest) const;

 private:
  GuestStatus describe_without_yields(const Guest& guest) const;
  bool is_up(Role role, const std::string& id) const;

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  const FailureDetector& detector_;
  const CommitChain& chain_;
  const ClusterState& state_;
  const Health& health_;
  const SeatReconciler& seats_;
  const KeptReplicas& kept_;
  const SlipShares& shares_;
  const DamagedRecords& damaged_;
  const RegisterReplicator& replicator_;
};

}  // namespace tercet::controller
