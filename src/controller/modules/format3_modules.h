// Up to format 3: puts modules into etcd, in the form that cluster/membership/module_download.h
// reads, and takes them out again when no guest has used them for a while.
//
// etcd takes no more writes at 2 GiB, and keeps what was deleted until its next compaction. So
// tenants must be able neither to fill it nor to churn through it, and one that tries is the only
// one to be refused. One rule does both: a module counts against its tenant's share from before it
// is written until etcd has forgotten it. The operator counts as a tenant with no name.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/records/packed_module.h"
#include "common/runtime/lifetime.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class EtcdModules {
 public:
  // `term` is the revision at which this leader wrote the leader key.
  EtcdModules(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
              const ClusterState& state, Store::Revision term);

  // After `done`, the module stays for long enough to start a guest with it.
  void put(const std::string& tenant, const cluster::PackedModule& packed, Done<> done);
  // The same for a rebuild, but regardless of the tenant's share. A share depends on who came
  // first, so modules that all had room before might not have it in another order.
  void put_back(const std::string& tenant, const cluster::PackedModule& packed, Done<> done);
  // If it is in etcd, it now stays for as long.
  bool has(const std::string& hash);
  bool contains(const std::string& hash) const;
  // The next that etcd has after that one, in a circle. Empty if it has none.
  std::string next_after(const std::string& hash) const;
  // For one that hosts keep from now on.
  void remove(const std::string& hash);
  void tick();

 private:
  struct Module {
    cluster::ModuleRecord record;
    RealTime wanted_at;
    std::vector<Done<>> waiting;  // Not empty while it is being written.
  };

  struct Deletion {
    cluster::ModuleRecord record;
    RealTime compacted_by;
  };
  struct Usage {
    uint64_t all = 0;
    uint64_t own = 0;
  };

  Usage usage_of(const std::string& tenant) const;
  void write(const std::string& tenant, const cluster::PackedModule& packed, Done<> done);
  void write_chunk(const cluster::PackedModule& packed, size_t number);
  void erase(const std::string& hash, cluster::ModuleRecord record);
  void finish(const std::string& hash, const Outcome<>& outcome);

  const cluster::Context& context_;
  CommitChain& chain_;
  const ClusterState& state_;
  const Store::Revision term_;
  std::map<std::string, Module> modules_;
  std::deque<Deletion> deletions_;  // That etcd may still hold, oldest first.
  RealTime next_sweep_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
