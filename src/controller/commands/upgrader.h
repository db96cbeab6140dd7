// Orders upgrades, and records how they ended.
//
// The controller decides nothing here: the guest's own log does. An order stays in etcd until some
// gateway has reported its outcome, so any leader can finish what another began.
#pragma once

#include <list>
#include <map>

#include "controller/commands/status_reporter.h"
#include "controller/modules/module_store.h"
#include "controller/state/action_log.h"
#include "controller/state/archiver_sets.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class Upgrader {
 public:
  Upgrader(const cluster::Context& context, const FailureDetector& detector, CommitChain& chain,
           ClusterState& state, ModuleStore& modules, const Quotas& quotas,
           const ArchiverSets& archivers, const StatusReporter& reporter, ActionLog& actions)
      : context_(context),
        detector_(detector),
        chain_(chain),
        state_(state),
        modules_(modules),
        quotas_(quotas),
        archivers_(archivers),
        reporter_(reporter),
        actions_(actions) {}

  // Done once etcd has the outcome.
  void start(UpgradeOrder order, Done<GuestStatus> done);
  std::vector<uint64_t> past_orders(GuestId id) const;
  // Acts on the guest's latest report.
  void review(GuestId id);
  void tick();
  void fail_all(const Refusal& why);

 private:
  struct Caller {
    UpgradeOrder order;  // Without its module.
    Done<GuestStatus> done;
    RealTime deadline;
    std::optional<RealTime> held_until;  // If it names no module, and etcd is behind the guest.
    std::optional<uint64_t> number;      // Once the order is in the cluster's state.
    Lifetime lifetime;
  };
  using Place = std::list<Caller>::iterator;

  // The guest's record with the order in it.
  Outcome<cluster::GuestRecord> check(const UpgradeOrder& order) const;
  Outcome<> check_slips(const Guest& guest) const;
  Outcome<> check_room(const Guest& guest, const GuestSpec& next, bool by_tenant) const;
  void place_unless_behind(Place caller);
  void deliver_module(Place caller);
  void place_order(Place caller);
  void conclude(const Guest& guest, const UpgradeOutcome& outcome);
  void answer_if_ended(Place caller);
  void finish_once_committed(Place caller, const Outcome<GuestStatus>& outcome);
  void finish(Place caller, Outcome<GuestStatus> outcome);

  const cluster::Context& context_;
  const FailureDetector& detector_;
  CommitChain& chain_;
  ClusterState& state_;
  ModuleStore& modules_;
  const Quotas& quotas_;
  const ArchiverSets& archivers_;
  const StatusReporter& reporter_;
  ActionLog& actions_;
  std::list<Caller> callers_;
  // When the slip of a guest's last upgrade will have been paid off, until then.
  std::map<GuestId, RealTime> slip_paid_at_;
};

}  // namespace tercet::controller
