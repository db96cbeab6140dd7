// What the leader does about the replicas that hosts keep without serving them. They are the sign
// that etcd has been restored from an old copy: see common/model/replica_config.h.
//
// If only a guest's epoch is out of date, it gets a higher one and serves on. If its seats have
// moved since, it is suspended, for those that etcd names may lack acknowledged inputs.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/recovery/format5_records.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class KeptReplicas {
 public:
  KeptReplicas(const cluster::Context& context, const cluster::Mirror& mirror, ClusterState& state,
               const Format5Records& format5);

  void tick();

  std::vector<KeptReplica> on(const HostId& host) const;
  // Whether a host keeps a replica, with this cluster's seal, of a guest that etcd lacks.
  bool has_unlisted_guest() const;
  // For the operator: why a suspended guest does not serve, and what to do.
  std::string explain_suspension(const Guest& guest) const;
  // In any lineage of it that is kept or remembered.
  uint64_t most_forced_recoveries(GuestId guest) const;
  // Has it deleted wherever it is kept and etcd does not place it.
  Outcome<> discard(GuestId guest);

 private:
  using ByHost = std::map<HostId, KeptReplica>;

  void read_reports();
  // The hosts, and the witnesses of format 5, that know of a later lineage than etcd has.
  std::map<std::string, Lineage> later_lineages(const Guest& guest) const;
  void review(const Guest& guest, const ByHost& kept);

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  ClusterState& state_;
  const Format5Records& format5_;
  std::map<std::string, Store::Revision> read_;  // The reports that `kept_` was made from.
  std::map<GuestId, ByHost> kept_;               // Only those that bear the seal.
  bool has_damaged_report_ = false;
  // Each has had an epoch for keeping a replica under the present one. An honest host needs no
  // second.
  std::set<std::pair<GuestId, HostId>> obliged_;
  std::set<HostId> vouched_;
};

}  // namespace tercet::controller
