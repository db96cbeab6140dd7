// Takes uploaded modules to where the cluster's format keeps them: to hosts, or up to format 3 into
// etcd. Once the format has risen, it moves out those that etcd still has.
#pragma once

#include "controller/modules/format3_modules.h"
#include "controller/modules/module_courier.h"

namespace tercet::controller {

class ModuleStore {
 public:
  // `term` is the revision at which this leader wrote the leader key.
  ModuleStore(const cluster::Context& context, const cluster::Mirror& mirror,
              FailureDetector& detector, CommitChain& chain, const ClusterState& state,
              Store::Revision term);

  // If so, etcd may name a module that was put() only once the courier has delivered it.
  bool are_on_hosts() const;
  ModuleCourier& courier() { return courier_; }
  EtcdModules& etcd() { return etcd_; }

  // Gives the module's hash, later, if `asker` still lives.
  void put(const std::string& tenant, SharedBytes wasm, const Lifetime& asker,
           Done<std::string> done);
  // It is in etcd, and now stays there for a while, or a listed guest's hosts keep it.
  bool has(const std::string& hash);
  void tick();

 private:
  std::vector<HostId> seats_to_move_to(const std::string& hash) const;
  void move_one_out();

  const cluster::Context& context_;
  const ClusterState& state_;
  EtcdModules etcd_;
  ModuleCourier courier_;
  std::string last_moved_;
  std::optional<Lifetime> move_;
  RealTime next_move_;
};

}  // namespace tercet::controller
