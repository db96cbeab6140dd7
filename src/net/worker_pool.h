// The threads of one lane.
//
// Waking a thread costs more than most jobs do. So a turn's jobs are handed over together to one
// thread, which reports them together, and another joins in only when a job has waited too long.
#pragma once

#include <semaphore.h>

#include <deque>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "net/mailbox.h"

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

  bool has_spare() const { return !idle_.empty() || workers_.size() < options_.threads; }
  void call_worker();
  void serve(Worker& self);
  // Runs jobs until none is left, and then the worker is idle. False if the pool is stopping.
  bool answer_call(Worker& self);

  Mailbox& mailbox_;
  const Options options_;
  std::vector<Job> submitted_;
  std::vector<Worker*> to_ring_;

  std::mutex mutex_;
  std::deque<Job> queue_;
  std::list<Worker> workers_;
  std::vector<Worker*> idle_;  // A stack, so that the thread with the warmest cache goes first.
  size_t on_their_way_ = 0;
  bool loop_will_return_ = false;  // Within `patience`. Only the loop writes it.
  bool stopping_ = false;
};

}  // namespace tercet::net
