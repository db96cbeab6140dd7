// The modules that this host's replicas run, restored guests' origins and new guests' keys, one
// file each. From format 4 these are the cluster's only copies: see
// controller/modules/module_courier.h.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/runtime/disk.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "host/cold/disk_scrubber.h"

namespace tercet::host {

class ModuleShelf {
 public:
  ModuleShelf(Loop& loop, Disk& disk, std::function<void(const Error&)> on_disk_failure)
      : loop_(loop), disk_(disk), on_disk_failure_(std::move(on_disk_failure)) {}

  // Blocks.
  Result<> read_disk();

  // Mends a copy that is torn or damaged.
  void put(const std::string& hash, SharedBytes wasm);
  // Calls `done` once the last put() of that module is durable, perhaps at once.
  void when_durable(const std::string& hash, Task done);
  // Gives all of the module, or nothing unless its copy has that hash.
  void load(const std::string& hash, std::function<void(SharedBytes)> done);
  void remove_unless(const std::function<bool(const std::string& hash)>& is_needed);
  // One for each module. `on_damage` is to put() a sound copy, for as long as `asker` lives.
  using OnDamage = std::function<void(const std::string& hash, const Lifetime& asker)>;
  std::vector<DiskScrubber::Step> scrubs(const OnDamage& on_damage);

  std::vector<std::string> hashes() const;
  // Gives fewer than `size` bytes at the end, and none if it has none or is busy. Nothing is
  // checked: a module's name is its hash.
  void read(const std::string& hash, uint64_t offset, size_t size, std::function<void(Bytes)> done);

 private:
  struct Job {
    std::string hash;
    uint64_t bytes = 0;  // About so many are read or written.
    std::function<Result<Bytes>()> work;
    std::function<void(Bytes)> done;
    bool is_running = false;
  };

  void keep_in_memory(const std::string& hash, const SharedBytes& wasm);
  void mend_from_memory(const std::string& hash);
  void enqueue(Job job);
  void run_what_may_run();
  void run(std::list<Job>::iterator job);

  Loop& loop_;
  Disk& disk_;
  const std::function<void(const Error&)> on_disk_failure_;
  std::map<std::string, uint64_t> sizes_;  // As the disk will be when the jobs are done.
  std::set<std::string> written_;          // Those of them that this process has put().
  std::multiset<std::string> unsynced_;    // The writes among the jobs.
  std::map<std::string, Lifetime> damaged_;
  // For when the files of all of a guest's seats rot: a translation cannot be turned back.
  std::map<std::string, SharedBytes> in_memory_;
  std::list<Job> jobs_;
  Lifetime lifetime_;
};

}  // namespace tercet::host
