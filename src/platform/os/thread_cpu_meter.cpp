#include "platform/os/thread_cpu_meter.h"

#include <pthread.h>

#include <ctime>
#include <map>
#include <mutex>

#include "common/base/check.h"

namespace tercet::net {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  TERCET_CHECK(clock_gettime(clock, &time) == 0);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

class ThreadCpuMeter::Account {
 public:
  void charge_for(const Task& work) {
    clockid_t clock{};
    TERCET_CHECK(pthread_getcpuclockid(pthread_self(), &clock) == 0);
    std::unique_lock lock(mutex_);
    const auto job = running_.emplace(clock, read_clock(clock)).first;
    lock.unlock();
    work();
    lock.lock();
    finished_ += read_clock(clock) - job->second;
    running_.erase(job);
  }

  Duration total() {
    const std::lock_guard lock(mutex_);
    Duration sum = finished_;
    for (const auto& [clock, at_start] : running_) sum += read_clock(clock) - at_start;
    return sum;
  }

 private:
  std::mutex mutex_;
  std::map<clockid_t, Duration> running_;  // What each thread's clock showed when its job began.
  Duration finished_{};
};

ThreadCpuMeter::ThreadCpuMeter(Loop& loop) : loop_(loop), account_(std::make_shared<Account>()) {}

void ThreadCpuMeter::offload(Lane lane, Task work, Task done) {
  loop_.offload(
      lane, [account = account_, work = std::move(work)] { account->charge_for(work); },
      std::move(done));
}

Duration ThreadCpuMeter::used() const { return account_->total(); }

}  // namespace tercet::net
