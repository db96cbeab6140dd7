// A deployment's way to the cluster's state: check it, store its module, and find it hosts and a
// gateway. Every start of a guest comes this way, however it was asked for.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/runtime/lifetime.h"
#include "controller/commands/drawn_seats.h"
#include "controller/commands/format_raiser.h"
#include "controller/commands/stopper.h"
#include "controller/modules/module_store.h"
#include "controller/past/held_names.h"
#include "controller/past/withdrawals.h"
#include "controller/policy/health.h"
#include "controller/reconcile/defragmenter.h"
#include "controller/reconcile/standby_keeper.h"
#include "controller/reconcile/timing_keeper.h"
#include "controller/recovery/kept_specs.h"
#include "controller/recovery/rebuilder.h"
#include "controller/state/action_log.h"
#include "controller/state/failure_detector.h"
#include "controller/state/slip_shares.h"

namespace tercet::controller {

class Deployer {
 public:
  // What says whether a tenant may have another guest.
  struct Tenancy {
    Successions& successions;
    const Quotas& quotas;
    HeldNames& names;
    SlipShares& shares;
    const TimingKeeper& timing;
    const KeptSpecs& kept;
    FormatRaiser& formats;
    Stopper& stopper;
    const ArchiverSets& archivers;
    const Rebuilder& rebuilder;
    const HouseCheck& house_check;
    Withdrawals& withdrawals;
  };

  Deployer(const cluster::Context& context, const FailureDetector& detector, CommitChain& chain,
           ClusterState& state, ModuleStore& modules, const Tenancy& tenancy, const Health& health,
           Defragmenter& defragmenter, StandbyKeeper& standbys, ActionLog& actions);

  // Done once the guest is in the cluster's state.
  void start(Deployment deployment, Done<GuestId> done);
  // Goes as far as start() does before it changes any guest, and so refuses what that would.
  void rehearse(Deployment deployment, Done<> done);
  // Whether its tenant would be allowed to start it again, with the same settings, after a stop.
  Outcome<> check_tenant_could_restore(const Guest& guest) const;
  // False if no such guest, of that tenant if one is given, is on its way.
  bool cancel(const std::string& name, const std::optional<std::string>& tenant);
  void cancel_all(const Refusal& why);
  void tick();

 private:
  struct Pending {
    Deployment deployment;  // Without its module.
    Done<GuestId> done;
    bool is_rehearsal = false;
    size_t module_size = 0;
    std::optional<RealTime> deadline;  // Set once the ModuleStore has the module.
    uint64_t lot = 0;  // Drawn once, so that it gets the seats to which its module was delivered.
    Bytes env_key;     // Likewise. It is delivered with the module.
    DrawnSeats drawn;
    enum class Delivery { kDue, kUnderWay, kDone } delivery = Delivery::kDue;
    std::unique_ptr<archive::ArchiverPoll> poll;
    Lifetime lifetime;
  };

  // The guest of that name, if the deployment is to take its place.
  const Guest* find_replaced(const Deployment& deployment) const;
  bool is_taken(const GuestSpec& spec, const Guest* replaced) const;
  void begin(Deployment deployment, Done<GuestId> done, bool is_rehearsal);
  // The operator's rules may narrow its settings.
  Outcome<> check(Deployment& deployment) const;
  // What the guest would inherit, if its tenant may have it.
  Outcome<SlipShares::Inheritance> check_tenancy(const Deployment& deployment) const;
  // Sets `hash`, which is a part of `pending`.
  void store(Pending& pending, SharedBytes bytes, std::string& hash, Task then);
  void deliver(Pending& pending, std::vector<HostId> seats);
  void send_courier(Pending& pending, ModuleCourier::Order order);
  void on_delivered(Pending& pending, const Outcome<>& delivered);
  void place(const std::string& name);
  Outcome<> judge_file(GuestSpec& spec) const;
  void seat(const std::string& name);
  GuestId list(const Deployment& deployment, GuestSpec spec, Assignment assignment);
  Outcome<std::vector<placement::Place>> find_seats(const Deployment& deployment,
                                                    const std::vector<HostId>& last_hosts);
  bool takes_room_for_replacements(placement::Demand demand,
                                   const std::vector<placement::Place>& seats);
  bool lacks_room_for_four(const GuestSpec& spec, const std::vector<placement::Place>& seats,
                           bool by_tenant);
  bool leaves_enough_room(const GuestSpec& spec, const std::vector<placement::Place>& seats);
  std::optional<std::vector<placement::Place>> find_harmless_seats(const GuestSpec& spec);
  // `seats` are set to those for which it has made room.
  StandbyKeeper::Room take_room_of_uncounted_standbys(const GuestSpec& spec,
                                                      const StandbyKeeper::Search& search,
                                                      std::vector<placement::Place>& seats);
  void finish(const std::string& name, Outcome<GuestId> outcome);

  const cluster::Context& context_;
  const FailureDetector& detector_;
  CommitChain& chain_;
  ClusterState& state_;
  ModuleStore& modules_;
  const Tenancy tenancy_;
  const Health& health_;
  Defragmenter& defragmenter_;
  StandbyKeeper& standbys_;
  ActionLog& actions_;
  std::map<std::string, Pending> pending_;
};

}  // namespace tercet::controller
