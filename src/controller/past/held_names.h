// The names of guests that were stopped, which no other tenant may take for a while. Clients go on
// sending to a name, with their tokens and their customers' data, after its guest has gone.
//
// No calendar is read, so a new leader holds each name for the whole time again.
#pragma once

#include <map>
#include <set>

#include "controller/past/past.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class HeldNames {
 public:
  // Beyond this a tenant's oldest is let go, so none can hoard names, or push another's out.
  static constexpr size_t kMostOfTenant = 1000;

  HeldNames(const cluster::Context& context, const ClusterState& state, Register& records,
            Past& past);

  // With each record that the Register has taken.
  void follow(const std::string& key);

  // Call it before the guest is removed, so that etcd never has the name free.
  void hold(const std::string& name, const Tenant& tenant);
  void release(const std::string& name);
  bool is_held_from(const std::string& name, const Tenant& tenant) const;
  void tick();

 private:
  struct Hold {
    Tenant tenant;
    RealTime until;
    std::string name;

    auto operator<=>(const Hold&) const = default;
  };

  void enter(const std::string& name, const Tenant& tenant);
  void delete_own_key(const std::string& name);
  void delete_packed(const std::string& name);
  size_t count_unpacked(const Tenant& tenant) const;
  void pack_oldest();
  void sweep();

  const cluster::Context& context_;
  const ClusterState& state_;
  Register& register_;
  Past& past_;
  std::set<Hold> holds_;  // Those that are not packed, which are each tenant's newest.
  std::map<std::string, std::set<Hold>::iterator> by_name_;
  RealTime next_sweep_;
};

}  // namespace tercet::controller
