// Threads for work whose cost a stranger chooses, such as checking a server's certificates.
//
// A job belongs to a tenant, and within that to a partner. The next job is that of the tenant that
// has had least time, and of its partner that has had least. A job cannot be interrupted, so no
// tenant may have all the threads, and no partner all of its tenant's. One merchant whose answers
// take a second each thus holds up neither its tenant's bank, nor another tenant.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "platform/loop/event_loop.h"

namespace tercet::net {

// Call it on the loop only. Threads start when there is work for them.
class FairPool {
 public:
  static constexpr size_t kThreads = 4;
  static constexpr size_t kThreadsOfTenant = 3;
  static constexpr size_t kThreadsOfPartner = 2;

  explicit FairPool(EventLoop& loop) : loop_(loop) {}
  // Waits for the jobs that have begun, and drops the others.
  ~FairPool();

  // Runs `work`, and then `done` on the loop, which may be after this pool has gone. Callers bound
  // the jobs that wait.
  void submit(const std::string& tenant, const std::string& partner, Task work, Task done);

 private:
  struct Job {
    Task work;
    Task done;
  };
  // The least goes first: its time used, its running jobs, which are yet to be charged, and its
  // number.
  using Rank = std::tuple<Duration, size_t, uint64_t>;
  // An account lasts while it has jobs. It begins at the level that the others of its kind have
  // reached, so nobody can save up time.
  struct Account {
    Rank rank() const { return {used, running, number}; }

    uint64_t number = 0;
    Duration used{};
    size_t running = 0;
  };
  struct Partner : Account {
    bool is_ready() const { return !waiting.empty() && running < kThreadsOfPartner; }

    std::deque<Job> waiting;
  };
  using Partners = std::map<std::string, Partner>;
  struct Tenant : Account {
    // Keeps `ready` in step with what `change` does to that partner.
    void update(Partners::iterator partner, const auto& change);

    Partners partners;
    std::map<Rank, Partners::iterator> ready;  // A tenant may have thousands of partners.
    Duration level{};
  };
  using Tenants = std::map<std::string, Tenant>;

  Tenants::iterator next_tenant();
  void run_job_of(Tenants::iterator owner, std::unique_lock<std::mutex>& lock);
  void serve();

  EventLoop& loop_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  Tenants tenants_;
  Duration level_{};
  uint64_t accounts_ = 0;
  size_t jobs_ = 0;  // Waiting or running.
  bool is_stopping_ = false;
};

}  // namespace tercet::net
