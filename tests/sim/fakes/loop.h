// One process's loop and threads. Offloaded work runs whole, at a random later instant.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/runtime/cpu_meter.h"
#include "common/runtime/loop.h"
#include "common/runtime/stopwatch.h"
#include "sim/fakes/random.h"
#include "sim/fakes/scheduler.h"

namespace tercet::sim {

class FakeLoop final : public Loop {
 public:
  // The most that each takes. The least is a quarter of it, so zero makes it instant.
  struct Pace {
    Duration reaction = 0ns;  // Before a timer or a message is noticed.
    Duration log = 200us;
    Duration guest = 100us;
    Duration bulk = 2ms;
    // Those are waits. A job that reaches one of these probes also needs this much processor time,
    std::map<std::string, Duration> cpu_costs;
    int cpu_percent = 100;  // and gets this much of a core.
    // The processor time for each whole piece of a guest's instructions. Stopwatches show it.
    Duration guest_piece = 0ns;
    int guest_threads = 2;
  };

  // The true calendar time at which every run begins.
  static constexpr WallTime kBeginning{1'800'000'000s};

  // Its monotonic clock starts anywhere.
  FakeLoop(Scheduler& scheduler, Random random);
  ~FakeLoop() override { stop(); }

  RealTime now() const override;
  WallTime wall_time() const override;
  void on_calendar_step(Task task) override { on_calendar_step_ = std::move(task); }
  RealTime received_at() const override { return in_hand_.value_or(now()); }
  bool has_read_until(RealTime time) const override {
    return unread_.empty() || *unread_.begin() >= time;
  }
  Bytes random_bytes(size_t count) override { return random_.bytes(count); }
  std::unique_ptr<Timer> make_timer(Task on_fire) override;
  void defer(Task task) override { after(0ns, std::move(task)); }
  void doze_until(RealTime time) override { asked_to_doze_until = time; }
  void offload(Lane lane, Task work, Task done) override;
  std::unique_ptr<CpuMeter> make_cpu_meter() override;
  std::unique_ptr<Stopwatch> make_stopwatch() override;

  // Runs `task` as an event of this process: late if it is paused, never if it is stopped.
  Scheduler::Handle after(Duration delay, Task task);
  // Bytes arrive now, and `read` is called for them once the loop has got round to it.
  void receive(Duration busy_for, Task read);
  Duration reaction_time() { return draw(pace.reaction); }

  void pause_for(Duration duration);
  Instant paused_until() const { return owner_.paused_until; }
  // Nothing more runs. Call it before destroying the objects that use this loop.
  void stop();
  bool stopped() const { return stopped_; }

  // From now on the monotonic clock gains this many parts per million, or loses them.
  void set_drift(int64_t parts_per_million);
  // The monotonic clock leaps forward, as a virtual machine's may.
  void leap(Duration forward) { reading_ += forward; }
  void step_wall_clock(Duration by) {
    wall_error_ += by;
    if (on_calendar_step_) defer(on_calendar_step_);
  }

  Pace pace;
  RealTime asked_to_doze_until;  // It takes no notice.

 private:
  class FakeTimer;
  class FakeCpuMeter;
  class FakeStopwatch;
  using CpuAccount = std::shared_ptr<Duration>;
  struct Job {
    Task work;
    Task done;
    CpuAccount account;  // Null if it is not metered.
  };
  struct Pool {
    int busy_threads = 0;
    std::deque<Job> waiting;
  };

  Duration draw(Duration most) { return random_.between(most / 4, most); }
  Duration true_time_until(RealTime when) const;
  int threads_of(Lane lane) const;
  // Of all the pieces that any process has run.
  Duration cost_of_pieces() const;
  void submit(Lane lane, Job job);
  void dispatch(Lane lane);
  // Returns the processor time that `work` stands for.
  Duration run(const Task& work) const;
  void compute(Duration cost, CpuAccount account, Task then);

  Scheduler& scheduler_;
  Random random_;
  Scheduler::Owner owner_;
  bool stopped_ = false;
  std::array<Pool, 3> pools_;  // By Lane.

  std::multiset<RealTime> unread_;
  std::optional<RealTime> in_hand_;  // When the bytes that are being read arrived.

  RealTime reading_;  // What the clock showed at `read_at_`.
  Instant read_at_;
  int64_t drift_ = 0;
  Duration wall_error_{};
  Task on_calendar_step_;
};

}  // namespace tercet::sim
