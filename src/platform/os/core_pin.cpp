#include "platform/os/core_pin.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "common/base/clock.h"

namespace tercet::net {
namespace {

// The thread that is never pinned. Until there is one nothing is, and 0 stands for the caller.
std::atomic<pid_t> unpinned_thread = 0;

void start_unpinned_thread() {
  std::thread([] {
    pthread_setname_np(pthread_self(), "unpinned");
    unpinned_thread = gettid();
    unpinned_thread.notify_all();
    while (true) std::this_thread::sleep_for(24h);
  }).detach();
  unpinned_thread.wait(0);
}

// Empty on a machine with more cores than the set holds. The kernel refuses to set that.
cpu_set_t cores_of(pid_t thread) {
  cpu_set_t cores{};
  sched_getaffinity(thread, sizeof cores, &cores);
  return cores;
}

void keep_this_thread_on(const cpu_set_t& cores) { sched_setaffinity(0, sizeof cores, &cores); }

bool are_same_cores(const cpu_set_t& one, const cpu_set_t& other) {
  return CPU_EQUAL(&one, &other);
}

}  // namespace

unsigned count_usable_cores() {
  const cpu_set_t cores = cores_of(unpinned_thread);
  return CPU_COUNT(&cores);
}

void unpin_this_thread() {
  if (unpinned_thread != 0) keep_this_thread_on(cores_of(unpinned_thread));
}

CorePin::CorePin()
    : statistics_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      policy_(read_usage(real_now())),
      next_review_at_(real_now() + kReviewPeriod) {
  static std::once_flag started;
  std::call_once(started, start_unpinned_thread);
}

CorePin::~CorePin() {
  if (pinned_to_) unpin_this_thread();
}

PinPolicy::Usage CorePin::read_usage(RealTime now) const {
  std::array<char, 96> text{};
  if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return {now};
  char* rest = nullptr;
  const Duration ran(std::strtoll(text.data(), &rest, 10));
  return {now, ran, Duration(std::strtoll(rest, nullptr, 10))};
}

void CorePin::review(RealTime now) {
  turns_ = 0;
  next_review_at_ = now + kReviewPeriod;
  const bool is_wanted = policy_.review(read_usage(now));
  const cpu_set_t own = cores_of(0);
  // Whatever an operator has set stands.
  if (pinned_to_ && !are_same_cores(own, *pinned_to_)) pinned_to_.reset();
  if (is_wanted == pinned_to_.has_value()) return;
  if (!is_wanted) {
    pinned_to_.reset();
    return unpin_this_thread();
  }
  const int core = sched_getcpu();
  if (core < 0 || !CPU_ISSET(core, &own) || !are_same_cores(own, cores_of(unpinned_thread))) return;
  cpu_set_t one{};
  CPU_SET(core, &one);
  keep_this_thread_on(one);
  pinned_to_ = one;
}

}  // namespace tercet::net
