#include "platform/loop/fair_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/clock.h"
#include "platform/os/core_pin.h"

namespace tercet::net {

FairPool::~FairPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void FairPool::Tenant::update(Partners::iterator partner, const auto& change) {
  ready.erase(partner->second.rank());
  change(partner->second);
  if (partner->second.is_ready()) ready.emplace(partner->second.rank(), partner);
}

void FairPool::submit(const std::string& tenant, const std::string& partner, Task work, Task done) {
  {
    const std::lock_guard lock(mutex_);
    Tenant& owner = tenants_.try_emplace(tenant, Tenant{{++accounts_, level_}}).first->second;
    const auto [line, is_new] = owner.partners.try_emplace(partner);
    if (is_new) line->second.number = ++accounts_, line->second.used = owner.level;
    owner.update(line, [&](Partner& its) {
      its.waiting.push_back({std::move(work), std::move(done)});
    });
    if (++jobs_ > threads_.size() && threads_.size() < kThreads)
      threads_.emplace_back([this] { serve(); });
  }
  has_work_.notify_one();
}

FairPool::Tenants::iterator FairPool::next_tenant() {
  auto next = tenants_.end();
  for (auto each = tenants_.begin(); each != tenants_.end(); ++each) {
    const Tenant& tenant = each->second;
    if (tenant.ready.empty() || tenant.running == kThreadsOfTenant) continue;
    if (next == tenants_.end() || tenant.rank() < next->second.rank()) next = each;
  }
  return next;
}

void FairPool::run_job_of(Tenants::iterator owner, std::unique_lock<std::mutex>& lock) {
  Tenant& tenant = owner->second;
  const auto partner = tenant.ready.begin()->second;
  level_ = std::max(level_, tenant.used);
  tenant.level = std::max(tenant.level, partner->second.used);
  ++tenant.running;
  Job job;
  tenant.update(partner, [&](Partner& its) {
    job = std::move(its.waiting.front());
    its.waiting.pop_front();
    ++its.running;
  });
  lock.unlock();

  const RealTime began = real_now();
  job.work();
  const Duration used = real_now() - began;
  // What the work holds is freed on the loop too.
  loop_.post([ended = std::move(job)] { ended.done(); });

  lock.lock();
  // Levels rise with all work, or a stream of new accounts would stay ahead of an old one for ever.
  level_ += used / std::ssize(tenants_);
  tenant.level += used / std::ssize(tenant.partners);
  tenant.used += used;
  --tenant.running, --jobs_;
  tenant.update(partner, [&](Partner& its) { its.used += used, --its.running; });
  if (partner->second.running == 0 && partner->second.waiting.empty())
    tenant.partners.erase(partner);
  if (tenant.partners.empty()) tenants_.erase(owner);
}

void FairPool::serve() {
  constexpr int kNiceness = 3;
  unpin_this_thread();
  pthread_setname_np(pthread_self(), "partners");
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kNiceness);

  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const auto next = next_tenant();
    if (next == tenants_.end()) {
      has_work_.wait(lock);
      continue;
    }
    // This thread may have come from a job whose end has made room for another.
    if (jobs_ > 1) has_work_.notify_one();
    run_job_of(next, lock);
  }
}

}  // namespace tercet::net
