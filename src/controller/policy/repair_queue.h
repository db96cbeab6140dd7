// The one queue through which every change of gateway, and every replacement or retirement of a
// seat, passes.
//
// Each repair costs records, handshakes and a replay. When a zone is lost, 2,700 are due at once.
// If all began, none would end in time, and nodes that were only busy with them would be taken for
// dead, which calls for more repairs. So at most one is under way for each host that is left, and
// the rest wait in the order of their harm. That window opens within a quarter of a second, and
// closes to a sixth while the gateways' heartbeats come late. With little CPU, repair is then
// slower, but no larger.
//
// A guest waits or is under way, never both. One that is under way may take further steps.
#pragma once

#include <map>
#include <optional>

#include "controller/policy/observation.h"

namespace tercet::controller {

class RepairQueue {
 public:
  // Of a seat's fault, worst first. To have no gateway is worse than any.
  enum class Harm {
    kHostIsLost,
    kGuestIsPaused,  // By its gateway's word alone, which a tenant can bring about.
    kCanWait,
  };

  // A smaller cluster has the window of this many hosts, which is room for a lost machine's seats.
  static constexpr size_t kFewestHosts = 96;

  // Frees the places of the repairs that have ended. Call it on each tick.
  void review(const Observation& seen);

  // How many guests may be given another gateway now.
  size_t room() const { return window_ - std::min(window_, under_way_.size()); }
  // No seat is replaced meanwhile.
  void set_orphans_waiting(bool are_waiting) { are_orphans_waiting_ = are_waiting; }

  // Whether a seat of that guest may be replaced now. If not, the guest waits.
  bool admit_or_enqueue(const Guest& guest, Harm harm);
  // Takes out the first of those that wait, if its turn has come.
  std::optional<GuestId> pop();
  void withdraw(GuestId guest);
  bool is_waiting(GuestId guest) const { return harms_.contains(guest); }

  // Records a fact, and checks nothing.
  void begin(const Guest& guest, RealTime now);

  // There is more to repair than the cluster does at once. One tenant cannot bring that about.
  bool is_congested() const;

 private:
  struct Repair {
    Tenant tenant;
    RealTime began_at;
  };

  size_t smallest_window() const { return largest_window_ / 6; }
  size_t half_capacity() const {
    return (do_gateways_lag_ ? smallest_window() : largest_window_) / 2;
  }
  bool has_room_for(Harm harm) const;
  bool is_within_share(const Tenant& tenant, Harm harm) const;

  std::map<GuestId, Repair> under_way_;
  std::multiset<Tenant> tenants_under_way_;
  std::map<std::pair<Harm, GuestId>, Tenant> waiting_;
  std::map<GuestId, Harm> harms_;  // Of those that wait.
  size_t largest_window_ = kFewestHosts;
  size_t window_ = smallest_window();
  double ceiling_ = 1;  // The share of the largest window that may be used.
  bool do_gateways_lag_ = false;
  bool are_orphans_waiting_ = false;
  RealTime last_success_began_at_;
};

}  // namespace tercet::controller
