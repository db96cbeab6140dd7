#include "sim/fakes/loop.h"

#include <algorithm>

#include "common/base/probe.h"

namespace tercet::sim {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr Duration kComputeStep = 25ms;

}  // namespace

// Simulated time stands still during a job, so each reading stands for the work since the last,
// unless pieces have a cost of their own.
class FakeLoop::FakeStopwatch final : public Stopwatch {
 public:
  explicit FakeStopwatch(const FakeLoop& loop) : loop_(loop) {}

  void restart() override {
    readings_ = 0;
    cost_at_start_ = loop_.cost_of_pieces();
  }
  Duration elapsed() override {
    const Duration cost = loop_.cost_of_pieces() - cost_at_start_;
    return std::max<Duration>(++readings_ * 20us, cost * 100 / loop_.pace.cpu_percent);
  }

 private:
  const FakeLoop& loop_;
  int readings_ = 0;
  Duration cost_at_start_{};
};

class FakeLoop::FakeTimer final : public Timer {
 public:
  FakeTimer(FakeLoop& loop, Task on_fire)
      : loop_(loop), on_fire_(std::make_shared<Task>(std::move(on_fire))) {}
  ~FakeTimer() override { cancel(); }

  void set(RealTime when) override {
    cancel();
    when_ = when;
    handle_ = loop_.after(loop_.true_time_until(when) + loop_.reaction_time(), [this] { fire(); });
  }
  void cancel() override { loop_.scheduler_.cancel(handle_); }

 private:
  void fire() {
    if (loop_.now() < when_) return set(when_);
    const std::shared_ptr<Task> outlives_this = on_fire_;
    (*outlives_this)();
  }

  FakeLoop& loop_;
  std::shared_ptr<Task> on_fire_;
  RealTime when_;
  Scheduler::Handle handle_;
};

class FakeLoop::FakeCpuMeter final : public CpuMeter {
 public:
  explicit FakeCpuMeter(FakeLoop& loop) : loop_(loop) {}

  void offload(Lane lane, Task work, Task done) override {
    loop_.submit(lane, {std::move(work), std::move(done), account_});
  }
  Duration used() const override { return *account_; }

 private:
  FakeLoop& loop_;
  const CpuAccount account_ = std::make_shared<Duration>();
};

FakeLoop::FakeLoop(Scheduler& scheduler, Random random)
    : scheduler_(scheduler),
      random_(random),
      reading_(random_.between(1s, 1000h)),
      read_at_(scheduler.now()) {}

RealTime FakeLoop::now() const {
  const Duration passed = scheduler_.now() - read_at_;
  return reading_ + passed + passed * drift_ / kMillion;
}

WallTime FakeLoop::wall_time() const { return kBeginning + scheduler_.now() + wall_error_; }

Duration FakeLoop::true_time_until(RealTime when) const {
  const RealTime current = now();
  if (when <= current) return 0ns;
  const Duration ahead = std::min<Duration>(when - current, 1h);
  return ahead - ahead * drift_ / (kMillion + drift_);
}

void FakeLoop::set_drift(int64_t parts_per_million) {
  reading_ = now();
  read_at_ = scheduler_.now();
  drift_ = parts_per_million;
}

std::unique_ptr<Timer> FakeLoop::make_timer(Task on_fire) {
  return std::make_unique<FakeTimer>(*this, std::move(on_fire));
}

Scheduler::Handle FakeLoop::after(Duration delay, Task task) {
  if (stopped_) return {};
  return scheduler_.after(delay, std::move(task), &owner_);
}

void FakeLoop::offload(Lane lane, Task work, Task done) {
  submit(lane, {std::move(work), std::move(done)});
}

std::unique_ptr<CpuMeter> FakeLoop::make_cpu_meter() {
  return std::make_unique<FakeCpuMeter>(*this);
}

std::unique_ptr<Stopwatch> FakeLoop::make_stopwatch() {
  return std::make_unique<FakeStopwatch>(*this);
}

int FakeLoop::threads_of(Lane lane) const {
  return lane == Lane::kLog ? 1 : (lane == Lane::kGuest ? pace.guest_threads : 2);
}

Duration FakeLoop::cost_of_pieces() const {
  if (pace.guest_piece == 0ns) return 0ns;
  const uint64_t pieces = probe_count("host: a guest ran a whole piece of instructions");
  return static_cast<int64_t>(pieces) * pace.guest_piece;
}

void FakeLoop::submit(Lane lane, Job job) {
  if (stopped_) return;
  pools_[static_cast<size_t>(lane)].waiting.push_back(std::move(job));
  dispatch(lane);
}

// The work takes effect at the start or at the end of its time, so that a crash can fall on
// either side of it.
void FakeLoop::dispatch(Lane lane) {
  Pool& pool = pools_[static_cast<size_t>(lane)];
  if (pool.busy_threads >= threads_of(lane) || pool.waiting.empty()) return;
  ++pool.busy_threads;
  Job job = std::move(pool.waiting.front());
  pool.waiting.pop_front();

  const Duration takes =
      draw(lane == Lane::kLog ? pace.log : (lane == Lane::kGuest ? pace.guest : pace.bulk));
  const Duration before = random_.percent(50) ? 0ns : takes;
  after(before, [this, lane, job = std::move(job), rest = takes - before]() mutable {
    const Duration cost = run(job.work);
    compute(cost, job.account, [this, lane, rest, done = std::move(job.done)]() mutable {
      after(rest, [this, lane, done = std::move(done)] {
        --pools_[static_cast<size_t>(lane)].busy_threads;
        dispatch(lane);
        if (done) done();
      });
    });
  });
}

Duration FakeLoop::run(const Task& work) const {
  const auto cost_so_far = [&] {
    Duration sum = cost_of_pieces();
    for (const auto& [probe, cost] : pace.cpu_costs) {
      sum += static_cast<int64_t>(probe_count(probe)) * cost;
    }
    return sum;
  };
  const Duration before = cost_so_far();
  work();
  return cost_so_far() - before;
}

// In steps, so that a pause or a change of pace takes effect in the middle of a job.
void FakeLoop::compute(Duration cost, CpuAccount account, Task then) {
  if (cost == 0ns) return then();
  const Duration step = std::min(cost, kComputeStep * pace.cpu_percent / 100);
  after(step * 100 / pace.cpu_percent, [=, this, then = std::move(then)]() mutable {
    if (account) *account += step;
    compute(cost - step, account, std::move(then));
  });
}

void FakeLoop::receive(Duration busy_for, Task read) {
  after(busy_for, [this, arrival = unread_.insert(now()), read = std::move(read)] {
    in_hand_ = unread_.extract(arrival).value();
    read();
    in_hand_.reset();
  });
}

void FakeLoop::pause_for(Duration duration) {
  owner_.paused_until = std::max(owner_.paused_until, scheduler_.now() + duration);
}

void FakeLoop::stop() {
  stopped_ = true;
  scheduler_.cancel_all_of(&owner_);
  for (Pool& pool : pools_) pool.waiting.clear();
}

}  // namespace tercet::sim
