// Makes sure of the modules of a guest that etcd had lost, one at a time. Hosts check their copies,
// and one that is sound will do.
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
  explicit ModuleRetriever(ModuleStore& store) : store_(store) {}

  // Whether it is safe. If not, it is now on its way. An error says why the last try failed.
  Result<bool> require(const std::string& hash, std::vector<HostId> holders);
  // Lets what has failed be tried again. Not while a guest is pending, or two failures could take
  // turns for ever.
  void forget_results() {
    failures_.clear();
    checked_.clear();
  }

 private:
  struct Wanted {
    std::string hash;
    std::vector<HostId> holders;
  };

  void start_next();
  void finish(const Result<>& outcome);

  ModuleStore& store_;
  std::deque<Wanted> wanted_;
  std::map<std::string, Error> failures_;
  std::set<std::string> checked_;  // Some host has a sound copy.
  Lifetime checking_;
};

}  // namespace tercet::controller
