// Puts back into etcd the guests that hosts keep and etcd does not list: see docs/backups.md.
//
// Each round asks the hosts afresh, and writes each guest that it can prove in one transaction. It
// deletes nothing. So a round may be repeated, and may be cut short anywhere.
//
// Gateways cannot tell a new cluster's empty etcd from one that awaits a rebuild. So they say 503
// of an unknown guest, and not 404, until they are told that all guests are listed: at the first
// deployment unless one is known to be missing, after a round that leaves none out, or when the
// operator has stopped asking.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "controller/modules/module_retriever.h"
#include "controller/past/successions.h"
#include "controller/policy/evidence.h"
#include "controller/recovery/kept_replicas.h"
#include "controller/recovery/testimony.h"
#include "controller/state/action_log.h"

namespace tercet::controller {

class Rebuilder {
 public:
  struct Parts {
    const cluster::Mirror& mirror;
    FailureDetector& detector;
    CommitChain& chain;
    ClusterState& state;
    const Health& health;
    ModuleStore& modules;
    ActionLog& actions;
    Successions& successions;
    const KeptReplicas& kept;
  };

  Rebuilder(const cluster::Context& context, const Parts& parts);

  void start_round(RebuildOrder order, Done<RebuildReport> done);
  void on_holdings(const HostId& from, const cluster::Holdings& holdings);
  void tick();
  void cancel(const Refusal& why);
  // Meanwhile no guest may start: it could take the name, or two hosts, of one that is to come
  // back.
  bool is_under_way() const { return round_ || context_.loop.now() < under_way_until_; }
  // A host keeps guests that this etcd has lost, and no rebuild has begun.
  bool is_needed() const;
  // Hosts may join with the disks that they have.
  bool is_open() const { return open_until_.has_value(); }
  bool are_all_listed() const { return are_all_listed_; }
  // The newest in any guest's sealed settings. Every node knew it before etcd was lost.
  Format proven_format() const { return proven_format_; }

 private:
  struct Round {
    RebuildOrder order;
    Done<RebuildReport> done;
    uint64_t nonce = 0;
    RealTime deadline;
    std::set<HostId> awaited;
    std::set<HostId> answered;
    std::map<GuestId, std::map<HostId, ReplicaOnDisk>> claims;
    std::map<GuestId, VerifiedClaims> guests;  // Once the claims have been weighed.
    std::map<std::string, std::vector<HostId>> module_holders;
    std::map<std::string, std::set<GuestId>> namesakes;  // Those that are proven and live.
  };

  void weigh(Round& round);
  void conclude(Round round);
  void declare_all_listed();
  void expect_another_round(const RebuildReport& report);
  Result<Revival> judge(const Round& round, GuestId guest) const;
  Result<> check_bears_its_name(const Round& round, const GuestSpec& spec) const;
  Result<> check_fits(const Round& round, const Revival& revival) const;
  Result<bool> has_modules(Round& round, const GuestSpec& spec);
  void drop_unbegun_upgrade(Round& round, GuestSpec& spec);
  Result<> revive(const Round& round, const Revival& revival);

  const cluster::Context& context_;
  const Parts parts_;
  ModuleRetriever retriever_;
  std::optional<Round> round_;
  std::optional<RealTime> open_until_;  // While etcd has keys::kRebuilding.
  RealTime under_way_until_ = RealTime::min();
  bool has_been_open_ = false;
  Format proven_format_ = kOldestFormat;
  bool are_all_listed_;  // Whether etcd has keys::kAllListed.
};

}  // namespace tercet::controller
