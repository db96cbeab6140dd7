// Makes sure of the modules of a guest that etcd had lost, one at a time. From format 4 the hosts
// check their copies, and one that is sound will do. Before that, a copy is brought back into etcd.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/modules/module_store.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class ModuleRetriever {
 public:
  ModuleRetriever(const cluster::Context& context, FailureDetector& detector, ModuleStore& store)
      : context_(context), detector_(detector), store_(store) {}

  // Whether it is safe. If not, it is now on its way. An error says why the last try failed.
  Result<bool> require(const std::string& hash, const GuestSpec& user, std::vector<HostId> holders);
  // Lets what has failed be tried again. Not while a guest is pending, or two failures could take
  // turns for ever.
  void forget_results() {
    failures_.clear();
    checked_.clear();
  }
  void on_chunk(const HostId& from, const cluster::Chunk& chunk);
  void tick();

 private:
  struct Wanted {
    std::string hash;
    std::string tenant;
    std::vector<HostId> holders;  // The last is being asked.
    bool stays_on_hosts = false;
  };

  void start_next();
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
  std::set<std::string> checked_;  // Some host has a sound copy.
  Lifetime checking_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
