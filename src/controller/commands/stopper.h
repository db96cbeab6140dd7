// Stops guests, and deletes none that may still serve.
//
// A guest serves on without etcd and the controllers. If a gateway and two seats are cut off when
// their guest is stopped, they go on confirming payments, beside any successor of the same name.
// To delete the guest when the cut heals would lose those.
//
// So a stop first *fences* the guest: it begins an epoch that no gateway process owns. The guest is
// deleted, and its name given up, only when heartbeats show that no earlier epoch can confirm
// anything more. If they do not show that in time, the guest gets its gateway back, and the stop is
// refused. Only this leader knows of a stop that is under way. To the next, the guest has merely
// lost its gateway.
//
// A stopped guest can be restored from the archive. So it is not deleted until that has the fenced
// epoch to its end. If not, the guest gets its gateway back while the archivers catch up, and is
// then fenced again.
#pragma once

#include <map>
#include <optional>

#include "common/runtime/lifetime.h"
#include "controller/commands/archive_wait.h"
#include "controller/commands/stop_terms.h"
#include "controller/past/held_names.h"
#include "controller/past/successions.h"
#include "controller/reconcile/gateway_reconciler.h"
#include "controller/state/action_log.h"
#include "controller/state/slip_shares.h"

namespace tercet::controller {

class Stopper {
 public:
  struct Parts {
    const FailureDetector& detector;
    CommitChain& chain;
    ClusterState& state;
    GatewayReconciler& gateways;
    HeldNames& names;
    SlipShares& shares;
    ActionLog& actions;
    const ArchiverSets& archivers;
    Successions& successions;
    const Health& health;
    RegisterReplicator& replicator;
  };

  // How a guest came to be held.
  enum class Held {
    kArchived,  // Most of its archivers have its log to the end.
    kNoLog,     // They will get no more, but it is not known that they have all.
    kForced,
  };

  Stopper(const cluster::Context& context, const Parts& parts) : context_(context), parts_(parts) {}

  // Done once etcd no longer lists the guest, and its archivers have sealed it.
  void start(const Guest& guest, Done<> done, const Actor& by, const StopTerms& terms);
  // The same, but it ends before the deletion. The guest then stays fenced until it is released,
  // removed or stopped.
  void hold(const Guest& guest, Done<> done, bool is_forced);
  // For a guest that an earlier leader held, and that has had no gateway since.
  void hold_again(const Guest& guest, Held how);
  // Whether it is held or removed, and most of its archivers have its log to the end.
  bool is_archived(GuestId succession, GuestId guest) const;
  // Gives the guest its gateway back, if it is held.
  void release(GuestId id);
  // With no fence, so only for a guest that is held or can confirm nothing.
  void remove(const Guest& guest, Successions::Ending ending = {});
  // For the guests of an old etcd that have since been stopped or replaced. Their hosts keep them.
  void unlist_those_that_have_ended();
  void tick();
  // Gives each guest its gateway back, unless it is held.
  void withdraw_all(const Refusal& why);
  // For the end of the term.
  void fail_all(const Refusal& why);

 private:
  struct Order {
    Done<> done;
    Actor by;
    StopTerms terms;
    bool only_holds = false;
    bool awaits_archive = false;
    bool was_starting = false;
    bool was_caught_up = false;  // The archive, just before the fence.
    bool had_log = false;        // See ArchiveWait.
    unsigned fences = 0;
    std::unique_ptr<ArchiveWait> archive;

    bool has_lost_hold_of(const Guest& guest) const {
      return !terms.holder.empty() && terms.holder != guest.record.holder;
    }
  };

  struct Stop {
    Order order;
    Epoch epoch;  // The last before the fence.
    // Its gateway had recovered it, and so had shut every earlier one out.
    bool had_one_gateway = false;
    std::optional<Store::Revision> fence;     // Once that is committed,
    RealTime fenced_at;                       // and when.
    std::optional<RealTime> seats_refuse_at;  // Once enough of them have heard.
    // A node may still give a revision of an etcd that has been replaced by an older copy.
    std::map<std::pair<Role, std::string>, Store::Revision> followed_before;
  };

  void begin(const Guest& guest, Order order);
  void stop_held(const Guest& guest, Order order);
  void fence(const Guest& guest, Order order);
  void drop_orders_without_hold();
  void on_fenced(const Guest& guest, Stop& stop);
  void on_archived(GuestId id, Held how);
  void let_archive_catch_up(GuestId id, Order order);
  Order lift_fence(GuestId id);
  void hand_back(GuestId id);
  // Those of `ids` that are registered, and have not followed etcd past the fence.
  std::vector<std::string> unheard(Role role, std::vector<std::string> ids, const Stop& stop) const;
  std::vector<std::string> unheard_gateways(const Guest& guest, const Stop& stop) const;
  std::vector<std::string> unheard_seats(const Guest& guest, const Stop& stop) const;
  void note_seats(const Guest& guest, Stop& stop) const;
  bool is_fenced(const Guest& guest, const Stop& stop) const;
  Refusal explain(const Guest& guest, const Stop& stop) const;
  void finish(const Guest& guest, Order order);
  void withdraw(GuestId id, const Refusal& why);

  const cluster::Context& context_;
  const Parts parts_;
  std::map<GuestId, Stop> stops_;
  std::map<GuestId, Order> catching_up_;  // These are not fenced, unless they are held.
  std::map<GuestId, Held> held_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
