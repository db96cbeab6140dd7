// Puts modules into etcd, in the form that cluster/membership/module_fetcher.h reads, and takes
// them out again when no guest has used them for a while.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/runtime/lifetime.h"
#include "controller/core/ledger.h"

namespace tercet::controller {

class ModuleShelf {
 public:
  // `term` is the revision at which this leader wrote the leader key.
  ModuleShelf(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
              const Ledger& ledger, Store::Revision term);

  // After `done`, the module stays for long enough to start a guest with it.
  void put(const std::string& hash, std::shared_ptr<const Bytes> wasm, Done<> done);
  void tick();

 private:
  struct Module {
    cluster::ModuleRecord record;
    RealTime wanted_at;
    std::vector<Done<>> waiting;  // Not empty while it is being written.
  };

  Outcome<> check_room(uint64_t size) const;
  void write_chunk(const std::string& hash, std::shared_ptr<const Bytes> wasm, size_t number);
  void finish(const std::string& hash, const Outcome<>& outcome);

  const cluster::Context& context_;
  CommitChain& chain_;
  const Ledger& ledger_;
  const Store::Revision term_;
  std::map<std::string, Module> modules_;
  RealTime next_sweep_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
