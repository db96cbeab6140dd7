// Brings modules from hosts' disks back into etcd, in a rebuild. One at a time, since each is held
// in memory, and is trusted only once it has its hash.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "controller/core/failure_detector.h"
#include "controller/core/module_store.h"

namespace tercet::controller {

class ModuleRetriever {
 public:
  ModuleRetriever(const cluster::Context& context, FailureDetector& detector, ModuleStore& store)
      : context_(context), detector_(detector), store_(store) {}

  // Whether etcd has it. If not, it is now on its way. An error says why the last try failed.
  Result<bool> require(const std::string& hash, const std::string& tenant,
                       std::vector<HostId> holders);
  // Lets what has failed be tried again. Not while a guest is pending, or two failures could take
  // turns for ever.
  void forget_failures() { failures_.clear(); }
  void on_chunk(const HostId& from, const cluster::Chunk& chunk);
  void tick();

 private:
  struct Wanted {
    std::string hash;
    std::string tenant;
    std::vector<HostId> holders;  // The last is being asked.
  };

  void try_holder();
  void ask();
  void verify();
  void give_up_holder();
  void finish(const Result<>& outcome);

  const cluster::Context& context_;
  FailureDetector& detector_;
  ModuleStore& store_;
  std::deque<Wanted> wanted_;
  Bytes so_far_;                      // Of the first of those.
  std::optional<RealTime> deadline_;  // While a chunk is awaited.
  std::map<std::string, Error> failures_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
