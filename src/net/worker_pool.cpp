#include "net/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <optional>

namespace tercet::net {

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
    if (!queue_.empty() && idle_.size() == workers_.size()) call_worker();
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
  pthread_setname_np(pthread_self(), options_.name);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + options_.niceness);

  do {
    TEMP_FAILURE_RETRY(sem_wait(&self.bell));
  } while (answer_call(self));
}

bool WorkerPool::answer_call(Worker& self) {
  std::unique_lock lock(mutex_);
  if (stopping_) return false;
  --on_their_way_;

  std::optional<Mailbox::Letter> report;
  while (!queue_.empty()) {
    // Under the lock, so that the loop's next dispatch() comes after it and the mail is found.
    if (report) mailbox_.post(std::move(*report), /*wake=*/!loop_will_return_);
    Job job = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    job.work();
    report = {std::move(job.done), std::move(job.work)};
    lock.lock();
  }
  // Idle before the loop hears of it, or the loop's next job would call a second thread.
  idle_.push_back(&self);
  lock.unlock();
  if (report) mailbox_.post(std::move(*report));
  return true;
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
