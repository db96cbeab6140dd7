// The open-loop load on one target, and the timing of its replies. What is sent, and what a right
// answer is, is left to a subclass. It lives on one loop.
#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "common/runtime/loop.h"
#include "lab/bench/figures.h"
#include "lab/load/arrivals.h"

namespace tercet::bench {

constexpr uint64_t kMostUnanswered = 100'000;

// What the streams of one run share.
struct BenchRun {
  // Streams wait while this is max(). It is set after the other two times.
  std::atomic<RealTime> start;
  std::atomic<RealTime> measured_from;
  std::atomic<RealTime> end;                   // It may be brought forward.
  bool overload = false;                       // Refusals are counted, and are no failure.
  uint64_t most_unanswered = kMostUnanswered;  // By one guest. A request beyond that is not sent.
  bool keeps_reply_times = false;
  Duration gather{};  // See Plan.

  std::atomic<size_t> ready = 0;  // Streams that are waiting, and have opened their connections.

  // For showing progress.
  std::atomic<uint64_t> replies = 0;
  std::atomic<int64_t> unanswered = 0;
};

class LoadStream {
 public:
  struct ReplyTime {
    RealTime due;
    Duration took;
  };
  struct Outcome {
    Figures figures;
    std::optional<RealTime> first_reply;
    std::deque<ReplyTime> reply_times;  // See BenchRun::keeps_reply_times.
    Duration longest_gap{};
  };

  LoadStream(Loop& loop, BenchRun& run, load::ArrivalRate pace, uint64_t seed);
  virtual ~LoadStream() = default;

  // Sends no more, and calls `done` when all is settled. `done` may destroy the stream.
  void finish(std::function<void(Outcome)> done);

 protected:
  // Every request must lead to one call of answered(), acknowledged() or abandoned().
  virtual void issue(RealTime intended) = 0;
  // Called once, when nothing is left to do. It may hold() again.
  virtual void wind_up() {}
  virtual void conclude() {}

  void answered();
  // Inputs are saved even while delivery pauses, so this ends no stall.
  void acknowledged() { strike_off(); }
  void abandoned(bool refused);
  void count_reply();
  void add_latency(RealTime intended);
  void add_time(load::Histogram& histogram, RealTime intended);

  // The stream does not finish while a copy of the result is alive.
  std::shared_ptr<void> hold() { return holds_; }

  Loop& loop_;
  BenchRun& run_;
  Figures figures_;

 private:
  void poll_for_start();
  void send_due();
  void strike_off();
  void end_gap(RealTime now);
  void poll_for_finish();

  const load::ArrivalRate pace_;
  const uint64_t seed_;
  bool is_ready_ = false;
  std::optional<load::Arrivals> arrivals_;  // From the start on.
  RealTime next_;
  std::unique_ptr<Timer> timer_;
  uint64_t unanswered_ = 0;
  RealTime owed_since_;
  RealTime gap_began_ = RealTime::max();
  Duration longest_gap_{};
  std::optional<RealTime> first_reply_;
  std::deque<ReplyTime> reply_times_;
  std::shared_ptr<void> holds_ = std::make_shared<char>();
  bool wound_up_ = false;
  std::function<void(Outcome)> on_finished_;
};

}  // namespace tercet::bench
