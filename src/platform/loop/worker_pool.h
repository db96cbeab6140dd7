// The threads of one lane.
//
// Waking a thread costs more than most jobs do. So a turn's jobs are handed over together to one
// thread, which reports them together, and another joins in only when a job has waited too long.
// If the loop has nothing else to do, that first thread is its own: see StandbyThread.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "platform/loop/mailbox.h"

namespace tercet::net {

// Call it on the loop only.
class WorkerPool {
 public:
  struct Options {
    const char* name;
    unsigned threads = 1;
    int niceness = 0;     // Added to the process's own.
    Duration patience{};  // How long a job may wait behind others while there is a spare thread.
  };

  WorkerPool(Mailbox& mailbox, Options options) : mailbox_(mailbox), options_(options) {}
  ~WorkerPool() { abandon(); }

  void submit(Task work, Task done);
  bool has_submitted() const { return !submitted_.empty(); }
  // How long one thread would need for what has been submitted, going by recent jobs.
  Duration expected_work() const { return usual_length_.load() * std::ssize(submitted_); }
  // Whether some job is for the workers: it has been handed over, or borrow() would refuse it.
  bool needs_workers(RealTime now);
  // Counts the loop's own thread in, if there are jobs and no worker is awake. If so, call
  // dispatch(), work_as_borrowed() and give_back(), in that order.
  bool borrow(RealTime now);
  // Runs a job, and more until `patience` is over. The loop may be on another thread meanwhile.
  void work_as_borrowed();
  void give_back();

  // Hands over what was submitted. Returns the time by which it must be called again.
  RealTime dispatch(RealTime now);
  // Waits for the jobs that have begun, and drops the others. The pool may be used again.
  void abandon();

 private:
  struct Job {
    Task work;
    Task done;
    RealTime queued;
  };
  struct Worker {
    Worker() { sem_init(&bell, 0, 0); }
    ~Worker() { sem_destroy(&bell); }

    // One system call on each side. A condition variable makes a third, and std::semaphore spins.
    sem_t bell;
    std::thread thread;
  };

  size_t awake() const { return workers_.size() - idle_.size() + borrowed_; }
  bool has_spare() const { return awake() < options_.threads; }
  void call_worker();
  void serve(Worker& self);
  // Begins no job after `until` but the first. Returns the last one's report, which is yet to be
  // posted.
  std::optional<Mailbox::Letter> work(std::unique_lock<std::mutex>& lock, RealTime until);

  Mailbox& mailbox_;
  const Options options_;
  std::vector<Job> submitted_;
  std::vector<Worker*> to_ring_;
  RealTime borrowed_at_;
  RealTime no_borrowing_before_;

  std::atomic<Duration> usual_length_{};  // Of a job. It is written under the lock.

  std::mutex mutex_;
  std::deque<Job> queue_;
  std::list<Worker> workers_;
  std::vector<Worker*> idle_;  // A stack, so that the thread with the warmest cache goes first.
  size_t on_their_way_ = 0;
  bool loop_will_return_ = false;  // Within `patience`. Only the loop writes it.
  bool borrowed_ = false;
  bool stopping_ = false;
};

}  // namespace tercet::net
