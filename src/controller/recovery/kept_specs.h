// The settings of the replicas that hosts keep without serving them, and what follows from those
// when etcd has been restored from an old copy.
//
// A guest that was upgraded since the copy gets its settings back from its hosts.
// They refuse to serve it until then: see ReplicaConfig::follows(). Otherwise no new replica could
// load its state, and its next upgrade would bring back the old code. The same goes for an upgrade
// that was only ordered. If that cannot go on, it is counted as over, and the hosts then serve.
//
// A guest that is newer than the copy keeps its names, or another tenant could be sent its callers.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "controller/modules/module_store.h"
#include "controller/past/successions.h"

namespace tercet::controller {

class KeptSpecs {
 public:
  KeptSpecs(const cluster::Context& context, const cluster::Mirror& mirror,
            FailureDetector& detector, ClusterState& state, ModuleStore& modules);

  void tick();
  void on_holdings(const HostId& from, const cluster::Holdings& holdings);

  // Whether a kept guest of another tenant has its name or its host name.
  bool is_held_from(const GuestSpec& spec) const;
  // Whether hosts keep a guest of that succession that etcd does not list, and that has not ended.
  bool has_live_guest_of(GuestId succession, const Successions& successions) const;

 private:
  struct Witness {
    Store::Revision reported = 0;  // Its report of kept replicas, when it was last asked.
    uint64_t nonce = 0;
    bool has_answered = false;
    RealTime asked_at = RealTime::min();
    std::set<GuestId> guests;  // Those that bear the seal in that report.
    std::vector<ReplicaOnDisk> holdings;
    std::set<std::string> modules_of_upgrades;  // Those that it has, of upgrades under way.
  };

  void ask_hosts();
  void weigh();
  void catch_up(const Guest& guest, ReplicaConfig config);
  // Null unless that host keeps the guest under this very order.
  const ReplicaOnDisk* find_order(const HostId& host, const GuestSpec& spec) const;
  bool shows_that_it_may_have_begun(const HostId& host, const GuestSpec& spec) const;
  bool may_go_on(const ReplicaConfig& config, const Guest& guest);
  bool has_not_begun(const GuestSpec& spec, const Guest& guest);
  void restore(const Guest& guest, GuestSpec spec);

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  FailureDetector& detector_;
  ClusterState& state_;
  ModuleStore& modules_;
  std::map<HostId, Witness> witnesses_;
  bool has_news_ = false;
  // Since when enough seats have shown no sign of an order that another keeps.
  std::map<GuestId, RealTime> unbegun_since_;
  std::optional<RealTime> weigh_again_at_;
  std::map<GuestId, GuestSpec> unlisted_;
};

}  // namespace tercet::controller
