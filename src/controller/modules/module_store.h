// Hashes uploaded modules, and gives them to the courier, which takes them to hosts.
#pragma once

#include "controller/modules/module_courier.h"

namespace tercet::controller {

class ModuleStore {
 public:
  ModuleStore(const cluster::Context& context, FailureDetector& detector, const ClusterState& state)
      : context_(context), state_(state), courier_(context, detector, state) {}

  ModuleCourier& courier() { return courier_; }

  // Gives the module's hash, later, if `asker` still lives. etcd may name the module only once the
  // courier has delivered it.
  void put(const std::string& tenant, SharedBytes wasm, const Lifetime& asker,
           Done<std::string> done);
  // Whether a listed guest's hosts keep it.
  bool has(const std::string& hash) const { return !state_.guests_naming(hash).empty(); }
  void tick() { courier_.tick(); }

 private:
  const cluster::Context& context_;
  const ClusterState& state_;
  ModuleCourier courier_;
};

}  // namespace tercet::controller
