#include "net/event_loop.h"

#include <openssl/rand.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>

#include "base/check.h"
#include "net/mailbox.h"
#include "net/poller.h"
#include "net/resolver.h"
#include "net/signal_watch.h"
#include "net/timer_queue.h"
#include "net/worker_pool.h"

namespace tercet::net {
namespace {

constexpr unsigned kMostGuestThreads = 8;
// A small part of a tick, and several times what a guest needs for a batch of payments.
constexpr Duration kGuestPatience = 250us;

unsigned guest_threads(const EventLoop::Options& options) {
  if (options.guest_threads > 0) return options.guest_threads;
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return kMostGuestThreads;
  return std::min<unsigned>(CPU_COUNT(&cores), kMostGuestThreads);
}

void raise_open_file_limit() {
  rlimit files;
  if (getrlimit(RLIMIT_NOFILE, &files) != 0) return;
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

// By default the kernel may make any of a thread's timeouts 50 us late.
void sharpen_timers() { prctl(PR_SET_TIMERSLACK, 1000); }

}  // namespace

struct EventLoop::Parts {
  explicit Parts(const Options& options)
      : log(mailbox, {.name = "log"}),
        guest(mailbox, {"guest", guest_threads(options), /*niceness=*/2, kGuestPatience}),
        bulk(mailbox, {.name = "bulk", .threads = options.bulk_threads, .niceness = 5}),
        names(mailbox, {.name = "resolver", .threads = 16}) {}

  // Those that a Lane names come first, in its order.
  std::array<WorkerPool*, 4> pools() { return {&log, &guest, &bulk, &names}; }

  Poller poller;
  TimerQueue timers;
  Mailbox mailbox{poller};
  WorkerPool log;
  WorkerPool guest;
  WorkerPool bulk;
  WorkerPool names;
  Resolver resolver{names};
  std::optional<SignalWatch> signals;
  std::vector<Task> deferred;
  std::vector<Task> running;
  std::atomic<bool> stopping = false;
};

EventLoop::EventLoop(Options options) : parts_(std::make_unique<Parts>(options)) {
  raise_open_file_limit();
}

EventLoop::~EventLoop() { abandon_work(); }

void EventLoop::run() {
  sharpen_timers();
  while (!parts_->stopping) turn(RealTime::max());
  parts_->stopping = false;
}

bool EventLoop::run_until(const std::function<bool()>& condition, Duration timeout) {
  sharpen_timers();
  const RealTime start = now();
  while (!condition()) {
    if (parts_->stopping.exchange(false) || now() - start >= timeout) return false;
    turn(now() + std::min<Duration>(10ms, timeout));
  }
  return true;
}

void EventLoop::turn(RealTime latest) {
  Parts& parts = *parts_;
  const RealTime start = now();
  RealTime deadline = std::min(latest, parts.timers.earliest());
  for (WorkerPool* pool : parts.pools()) deadline = std::min(deadline, pool->dispatch(start));
  if (!parts.deferred.empty() || !parts.mailbox.prepare_to_sleep()) deadline = start;

  parts.poller.wait(deadline);
  parts.mailbox.deliver();
  parts.timers.fire_due(now());

  parts.running.swap(parts.deferred);
  // By number, since a task may call abandon_work().
  for (size_t next = 0; next < parts.running.size(); ++next) Task(std::move(parts.running[next]))();
  parts.running.clear();
}

void EventLoop::stop() {
  parts_->stopping = true;
  parts_->poller.wake();
}

void EventLoop::post(Task task) { parts_->mailbox.post({std::move(task)}); }

void EventLoop::on_signals(std::initializer_list<int> signals, Task task) {
  if (!parts_->signals) parts_->signals.emplace(parts_->poller);
  for (const int signal : signals) parts_->signals->on(signal, task);
}

void EventLoop::abandon_work() {
  for (WorkerPool* pool : parts_->pools()) pool->abandon();
  parts_->resolver.abandon();
  parts_->mailbox.clear();
  std::exchange(parts_->running, {}).clear();
  std::exchange(parts_->deferred, {}).clear();
}

RealTime EventLoop::now() const { return std::chrono::steady_clock::now(); }
WallTime EventLoop::wall_time() const { return std::chrono::system_clock::now(); }

Bytes EventLoop::random_bytes(size_t count) {
  Bytes bytes(count, '\0');
  TERCET_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), count) == 1);
  return bytes;
}

std::unique_ptr<Timer> EventLoop::make_timer(Task on_fire) {
  return parts_->timers.make_timer(std::move(on_fire));
}

void EventLoop::defer(Task task) { parts_->deferred.push_back(std::move(task)); }

void EventLoop::offload(Lane lane, Task work, Task done) {
  parts_->pools()[static_cast<size_t>(lane)]->submit(std::move(work), std::move(done));
}

Poller& EventLoop::poller() { return parts_->poller; }
Resolver& EventLoop::resolver() { return parts_->resolver; }

}  // namespace tercet::net
