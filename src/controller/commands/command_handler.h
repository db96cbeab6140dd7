// What an operator or a tenant can have the leader do. Controller has the contracts.
#pragma once

#include <optional>
#include <string>

#include "common/base/token_bucket.h"
#include "controller/commands/deployer.h"
#include "controller/commands/hold_change.h"
#include "controller/commands/removal_guard.h"
#include "controller/commands/serving_waiters.h"
#include "controller/commands/stopper.h"
#include "controller/reconcile/gateway_reconciler.h"
#include "controller/reconcile/seat_reconciler.h"
#include "controller/reconcile/token_waiters.h"
#include "controller/recovery/kept_replicas.h"
#include "controller/recovery/quarantine.h"

namespace tercet::controller {

class CommandHandler {
 public:
  // The parts of the leader that commands act on.
  struct Parts {
    const cluster::Mirror& mirror;
    const FailureDetector& detector;
    CommitChain& chain;
    ClusterState& state;
    const Health& health;
    SeatReconciler& seats;
    GatewayReconciler& gateways;
    Deployer& deployer;
    Stopper& stopper;
    Successions& successions;
    KeptReplicas& kept;
    Quotas& quotas;
    ServingWaiters& waiters;
    ActionLog& actions;
    Quarantine& quarantine;
    Register& records;
    const ArchiverSets& archivers;
    TokenWaiters& token_waiters;
  };

  CommandHandler(const cluster::Context& context, const Parts& parts)
      : context_(context), parts_(parts) {}

  RemovalGuard guard() const {
    return {parts_.mirror, parts_.detector, parts_.state,    parts_.health,
            parts_.kept,   parts_.records,  parts_.archivers};
  }

  void deploy(Deployment deployment, Done<GuestStatus> done);
  void stop(const std::string& name, const std::optional<std::string>& tenant, Done<> done,
            const Actor& by, const StopTerms& terms);
  void find_final_backup(const std::string& state, const std::optional<std::string>& tenant,
                         Done<> done);
  Outcome<> check_restorable(const std::string& name, const Actor& by) const;
  void move(const std::string& name, const GatewayId& gateway, Done<GuestStatus> done,
            const Actor& by);
  void force_recovery(const std::string& name, Done<> done, const Actor& by);
  void drain(const HostId& host, bool draining, Done<> done, const Actor& by, bool by_roll);
  void forget(const std::string& node, Done<> done, const Actor& by, bool is_forced);
  void discard(GuestId guest, Done<> done, const Actor& by);
  void set_token(const std::string& tenant, const TokenChange& change, Done<> done,
                 const Actor& by);
  void set_caller_token(const std::string& name, const TokenChange& change, Done<> done,
                        const Actor& by);
  void revoke(const std::string& node, Done<> done, const Actor& by, bool is_forced);
  void change_hold(const std::string& name, const HoldChange& change, Done<> done, const Actor& by);
  void note(Action action, Done<> done, const Actor& by);
  void set_quota(const std::string& tenant, const Quota& changes, Done<> done, const Actor& by);

 private:
  tl::unexpected<Refusal> why_not_found(const std::string& name, const Actor& by) const;

  const cluster::Context& context_;
  const Parts parts_;
  std::map<std::string, TokenBucket> hold_changes_;  // By tenant.
};

}  // namespace tercet::controller
