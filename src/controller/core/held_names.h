// The names of guests that were stopped, which no other tenant may take for a while. Clients go on
// sending to a name, with their tokens and their customers' data, after its guest has gone.
//
// Nor may anybody take one while its last guest may still serve under it. A gateway and two seats
// that are cut off from etcd serve on, and would confirm payments that are deleted when they hear
// of the stop, beside a successor that never sees them.
//
// No calendar is read, so a new leader holds each name for the whole time again.
#pragma once

#include <map>
#include <set>

#include "controller/core/cluster_state.h"
#include "controller/policy/health.h"

namespace tercet::controller {

class HeldNames {
 public:
  // Beyond this a tenant's oldest is let go, so none can hoard names, or push another's out.
  static constexpr ptrdiff_t kMostOfTenant = 1000;

  HeldNames(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
            const ClusterState& state, Health::Heartbeats heartbeats);

  // Call it before the guest is removed, so that etcd never has the name free.
  void hold(const Guest& guest);
  void release(const std::string& name);
  bool is_held_from(const std::string& name, const Tenant& tenant) const;
  // The silent hosts that may still run the last guest of this name, if they are enough to serve.
  std::vector<HostId> may_still_serve_on(const std::string& name) const;
  void tick();

 private:
  struct Hold {
    Tenant tenant;
    RealTime until;
    std::string name;

    auto operator<=>(const Hold&) const = default;
  };

  struct Unheard {
    std::vector<HostId> seats;
    size_t enough = kQuorum;  // To serve.
    RealTime since;
  };

  void enter(const std::string& name, const cluster::HeldNameRecord& record);
  void forget_those_who_heard();

  const cluster::Context& context_;
  CommitChain& chain_;
  const ClusterState& state_;
  const Health::Heartbeats heartbeats_;
  std::set<Hold> holds_;
  std::map<std::string, std::set<Hold>::iterator> by_name_;
  std::map<std::string, Unheard> unheard_;
  RealTime next_sweep_;
};

}  // namespace tercet::controller
