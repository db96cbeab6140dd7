#include "platform/loop/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "common/base/clock.h"
#include "platform/os/core_pin.h"

namespace tercet::net {
namespace {

constexpr Duration kLongestLoan = 2500us;
constexpr Duration kPenalty = 20ms;

}  // namespace

void WorkerPool::submit(Task work, Task done) {
  submitted_.push_back({std::move(work), std::move(done)});
}

RealTime WorkerPool::dispatch(RealTime now) {
  RealTime again = RealTime::max();
  if (submitted_.empty() && !loop_will_return_) return again;
  {
    const std::lock_guard lock(mutex_);
    for (Job& job : submitted_) {
      job.queued = now;
      queue_.push_back(std::move(job));
    }
    if (!queue_.empty() && awake() == 0) call_worker();
    while (has_spare() && on_their_way_ < queue_.size() &&
           queue_[on_their_way_].queued + options_.patience <= now) {
      call_worker();
    }
    loop_will_return_ = has_spare() && on_their_way_ < queue_.size();
    if (loop_will_return_) again = queue_[on_their_way_].queued + options_.patience;
  }
  submitted_.clear();
  // Rung without the lock, which the worker needs first of all.
  for (Worker* worker : to_ring_) sem_post(&worker->bell);
  to_ring_.clear();
  return again;
}

void WorkerPool::call_worker() {
  if (idle_.empty()) {
    Worker& worker = workers_.emplace_back();
    worker.thread = std::thread([this, &worker] { serve(worker); });
    idle_.push_back(&worker);
  }
  to_ring_.push_back(idle_.back());
  idle_.pop_back();
  ++on_their_way_;
}

void WorkerPool::serve(Worker& self) {
  unpin_this_thread();
  pthread_setname_np(pthread_self(), options_.name);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + options_.niceness);

  while (true) {
    TEMP_FAILURE_RETRY(sem_wait(&self.bell));
    std::unique_lock lock(mutex_);
    if (stopping_) return;
    std::optional<Mailbox::Letter> report = work(lock, RealTime::max());
    // Idle before the loop hears of it, or the loop's next job would call a second thread.
    idle_.push_back(&self);
    lock.unlock();
    if (report) mailbox_.post(std::move(*report));
  }
}

std::optional<Mailbox::Letter> WorkerPool::work(std::unique_lock<std::mutex>& lock,
                                                RealTime until) {
  --on_their_way_;
  std::optional<Mailbox::Letter> report;
  for (RealTime now = real_now(); !queue_.empty() && (!report || now < until);) {
    // Under the lock, so that the loop's next dispatch() comes after it and the mail is found.
    if (report) mailbox_.post(std::move(*report), /*wake=*/!loop_will_return_);
    Job job = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    job.work();
    report = {std::move(job.done), std::move(job.work)};
    const RealTime began = std::exchange(now, real_now());
    lock.lock();
    // One stall says little of the next job.
    const Duration usual = usual_length_;
    usual_length_ = usual + (std::min(now - began, kLongestLoan) - usual) / 8;
  }
  return report;
}

bool WorkerPool::needs_workers(RealTime now) {
  if (!submitted_.empty() && now < no_borrowing_before_) return true;
  const std::lock_guard lock(mutex_);
  return awake() > 0 || !queue_.empty();
}

bool WorkerPool::borrow(RealTime now) {
  if (submitted_.empty() || now < no_borrowing_before_) return false;
  const std::lock_guard lock(mutex_);
  if (awake() > 0) return false;
  borrowed_ = true;
  borrowed_at_ = now;
  ++on_their_way_;
  return true;
}

void WorkerPool::work_as_borrowed() {
  std::unique_lock lock(mutex_);
  std::optional<Mailbox::Letter> report = work(lock, borrowed_at_ + options_.patience);
  if (report) mailbox_.post(std::move(*report), /*wake=*/false);
}

void WorkerPool::give_back() {
  // The loop's thread cannot lower its priority and raise it again, so long jobs lose the favour.
  const RealTime now = real_now();
  if (options_.niceness > 0 && now - borrowed_at_ > kLongestLoan)
    no_borrowing_before_ = now + kPenalty;
  const std::lock_guard lock(mutex_);
  borrowed_ = false;
  loop_will_return_ = !queue_.empty();
}

void WorkerPool::abandon() {
  std::deque<Job> dropped;
  {
    const std::lock_guard lock(mutex_);
    dropped.swap(queue_);
    stopping_ = true;
  }
  for (Worker& worker : workers_) sem_post(&worker.bell);
  for (Worker& worker : workers_) worker.thread.join();
  workers_.clear();
  idle_.clear();
  on_their_way_ = 0;
  loop_will_return_ = false;
  stopping_ = false;
  submitted_.clear();
}

}  // namespace tercet::net
