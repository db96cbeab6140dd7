// Looks after the guests whose records in etcd are damaged, and which this leader has never known.
//
// Such a guest may well be serving: its gateway and hosts go on under the last sound record. So it
// keeps its name, its hosts and its modules, and only a stop frees them. It cannot fail over until
// its record is sound again, by a hand's edit or by `tercet rebuild NAME`.
//
// Each seat's replica config is in etcd too. It is sealed, and is rewritten in the same transaction
// as the guest's record whenever the settings, the epoch or the seats change. So any one that is
// sound says exactly what the guest is and where it lives.
#pragma once

#include <string>

#include "controller/past/held_names.h"
#include "controller/state/action_log.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class Quarantine {
 public:
  struct Parts {
    const cluster::Mirror& mirror;
    CommitChain& chain;
    ClusterState& state;
    const Health& health;
    HeldNames& names;
    ActionLog& actions;
  };

  Quarantine(const cluster::Context& context, const Parts& parts);

  // False until it has had one try at finding the guests' hosts. Place nothing before that.
  bool has_surveyed() const { return has_surveyed_; }
  // Somebody other than the leader may have changed this guest's record or settings in etcd.
  void on_changed(const std::string& name);
  void tick();

  // Writes the record again from a seat's replica config.
  void repair(const RebuildOrder& order, Done<RebuildReport> done);
  // Repairs the guest and returns it, to be stopped like any other. One that cannot be repaired can
  // be neither fenced nor waited for. If it `is_forced`, its records are deleted, and this is null.
  Outcome<const Guest*> release_for_stop(const std::string& name, bool is_forced);

 private:
  void survey();
  void take_survey(const Store::Listing& placements);
  Outcome<Assignment> plan_repair(const QuarantinedGuest& guest) const;
  void revive(ReplicaConfig config, Assignment assignment);

  const cluster::Context& context_;
  const Parts parts_;
  bool has_surveyed_;
  size_t open_surveys_ = 0;
  RealTime next_survey_ = RealTime::max();
  Lifetime lifetime_;
};

}  // namespace tercet::controller
