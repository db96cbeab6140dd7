// One controller's term as leader: the parts that decide, joined to the news that they act on.
// It lives from an election until the controller is deposed or resigns.
#pragma once

#include <string>

#include "controller/commands/archive_restorer.h"
#include "controller/commands/command_handler.h"
#include "controller/commands/deployer.h"
#include "controller/commands/env_key_keeper.h"
#include "controller/commands/format_raiser.h"
#include "controller/commands/stopper.h"
#include "controller/commands/upgrader.h"
#include "controller/reconcile/gateway_reconciler.h"
#include "controller/reconcile/seat_reconciler.h"
#include "controller/reconcile/standby_keeper.h"
#include "controller/reconcile/timing_keeper.h"
#include "controller/reconcile/token_waiters.h"
#include "controller/reconcile/tombstone_sweeper.h"
#include "controller/reconcile/transfer_tally.h"
#include "controller/recovery/etcd_voucher.h"
#include "controller/recovery/kept_replicas.h"
#include "controller/recovery/kept_specs.h"
#include "controller/recovery/rebuilder.h"
#include "controller/recovery/site_restorer.h"

namespace tercet::controller {

class Leader {
 public:
  // See RegisterReplicator::Parts for the first two.
  struct Start {
    bool expects_archivers;
    bool trusts_etcd;
    const PastMirror& pages;
    PastLimits past_limits;
  };

  // The election wrote `pulse` at revision `term`.
  Leader(const cluster::Context& context, const cluster::Mirror& mirror, FailureDetector& detector,
         const HouseCheck& house_check, cluster::PulseRecord pulse, Store::Revision term,
         const Start& start);
  ~Leader();

  Store::Revision term() const { return term_; }
  // It has heard enough of the cluster to answer for it.
  bool is_ready() const { return ready_; }
  bool is_deposed() const { return deposed_; }
  // etcd has taken its pulse too lately for another controller to have stood since.
  bool is_confirmed() const;
  // It was paused, and has not yet had time to hear whether another was elected meanwhile.
  bool is_waking() const;
  // It hears so little that another controller might do better.
  bool is_out_of_touch() const;
  // Answers everybody who still waits. Nothing may follow but the destructor.
  void end();
  void tick();
  // With each batch of changes that the mirror has taken.
  void follow(const std::vector<Store::Item>& changes);
  void follow_page(const Store::Item& item) { register_.follow_page(item); }

  const StatusReporter& reporter() const { return reporter_; }
  const ActionLog& actions() const { return actions_; }
  // Ask this before giving a command.
  Outcome<> check_writable() const;
  // A new cluster is of format 5 until a host has joined. Its first command needs the register too.
  void raise_format_if_due();
  RegisterReplicator& replicator() { return replicator_; }
  const Register& records() const { return register_; }
  CommandHandler& commands() { return commands_; }
  Withdrawals& withdrawals() { return withdrawals_; }
  Quotas& quotas() { return quotas_; }
  Upgrader& upgrader() { return upgrader_; }
  Rebuilder& rebuilder() { return rebuilder_; }
  Quarantine& quarantine() { return quarantine_; }
  const ArchiverSets& archivers() const { return archivers_; }
  ArchiveRestorer& archive_restorer() { return archive_restorer_; }
  SiteRestorer& site_restorer() { return site_restorer_; }

 private:
  void follow_node(Role role, const std::string& id);
  void take_reports(const cluster::Hello& from, const cluster::Reports& reports, RealTime made_at);
  void take_quiesced(const cluster::Hello& from, const cluster::Quiesce& quiesced);
  void take_unreached(const GatewayId& from, const cluster::UnreachedHosts& unreached);
  void pass_on(const cluster::LetGo& let_go);
  void take_module_report(const HostId& from, const cluster::ModuleReport& report);
  void take_holdings(const HostId& from, const cluster::Holdings& holdings);
  const Guest* find_owned(const cluster::Hello& by, GuestId id) const;
  void tell_followers(const std::vector<Store::Write>& writes, Store::Revision revision);
  void tell_gateways(const cluster::News& news);
  void follow_register(const std::string& key);
  void tick_register(RealTime now);
  void tick_past();
  bool has_heard_everybody() const;
  bool decides() const;
  bool are_routes_corrected() const;

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  FailureDetector& detector_;
  const Store::Revision term_;
  const bool trusts_etcd_;
  Store::Revision routes_revision_ = term_;  // Of its last change that every gateway follows.
  const RealTime elected_at_;
  RealTime in_touch_at_;
  RealTime ticked_at_;
  RealTime waking_until_;
  RealTime next_calendar_;
  RealTime next_census_;  // Of the guests that have ended.
  bool was_claimed_ = false;
  bool ready_ = false;
  bool deposed_ = false;

  CommitChain chain_;
  ActionLog actions_;
  ClusterState state_;
  ArchiverSets archivers_{context_, mirror_, state_};
  Register register_;
  Past past_;
  RegisterReplicator replicator_;
  Successions successions_{context_, state_, register_, replicator_, past_};
  Withdrawals withdrawals_{context_, mirror_, state_, register_, past_, successions_};
  Format5Records format5_{context_, {mirror_, chain_, state_, archivers_, register_, successions_}};
  Health health_;
  RepairQueue repairs_;
  Defragmenter defragmenter_;
  StandbyKeeper standbys_;
  SeatReconciler seats_;
  TransferTally transfers_;
  GatewayReconciler gateways_;
  ModuleStore modules_;
  Quotas quotas_;
  HeldNames names_;
  Quarantine quarantine_;
  DamagedRecords damaged_;
  SlipShares shares_;
  Stopper stopper_;
  EnvKeyKeeper env_keys_;
  TimingKeeper timing_;
  KeptSpecs kept_specs_;
  Deployer deployer_;
  KeptReplicas kept_;
  Rebuilder rebuilder_;
  TombstoneSweeper sweeper_;
  FormatRaiser formats_;
  StatusReporter reporter_;
  ServingWaiters waiters_;
  TokenWaiters token_waiters_{context_.loop, state_, detector_, routes_revision_};
  EtcdVoucher voucher_{detector_, chain_, routes_revision_};
  Upgrader upgrader_;
  CommandHandler commands_;
  SiteRestorer site_restorer_{context_, mirror_, chain_, successions_};
  ArchiveRestorer archive_restorer_{context_,
                                    {mirror_, chain_, state_, archivers_, kept_specs_, stopper_,
                                     deployer_, waiters_, successions_, modules_.courier()}};
};

}  // namespace tercet::controller
