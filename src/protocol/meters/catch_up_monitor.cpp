#include "protocol/meters/catch_up_monitor.h"

#include <algorithm>

#include "protocol/core/limits.h"

namespace tercet::protocol {
namespace {

constexpr Duration kToBegin = 600ms;
// Enough to sync a large snapshot once it has all come.
constexpr Duration kMostInHand = 1s;

// What a replica must keep up, by any one measure or by several together: 4 MB a second, which is
// a little more than the busiest guest logs,
constexpr Duration kPerByte = 250ns;
// a quarter of a core,
constexpr int kPerCpuTime = 4;
// the guest's own pace, or, once it is chasing the guest, a quarter more than that.
constexpr int kPerTimeGained = 4;

// Another host can do so much again within the longest pause, but only if it is asked in time.
constexpr Duration kCheapToRepeat = 1s;

constexpr unsigned kStrictTries = 3;
constexpr unsigned kMostDoublings = 6;
// A replica that keeps starting over is busy, but gets nowhere.
constexpr unsigned kMostAttempts = 8;

Duration worth_of(uint64_t bytes) { return static_cast<int64_t>(bytes) * kPerByte; }

// A total that has fallen was begun again, by a host that restarted.
template <class Total>
Total growth(Total before, Total after) {
  return after >= before ? after - before : after;
}

}  // namespace

CatchUpMonitor::CatchUpMonitor(unsigned given_up)
    : leniency_(given_up < kStrictTries
                    ? 1
                    : 1 << std::min(given_up - kStrictTries + 1, kMostDoublings)) {}

void CatchUpMonitor::carry_over(const CatchUpMonitor& as_standby) {
  seen_.cpu_time = as_standby.seen_.cpu_time;
  if (as_standby.invested_ > kCheapToRepeat) head_start_ = as_standby.invested_;
  next_work_is_old_ = as_standby.due_ && head_start_ == 0ns;
}

void CatchUpMonitor::begin(RealTime now) {
  if (!due_) due_ = now + leniency_ * kToBegin + head_start_;
}

void CatchUpMonitor::on_following(Index target) { start_attempt(target); }

void CatchUpMonitor::on_snapshot_installed() { start_attempt(kNoTarget); }

void CatchUpMonitor::start_attempt(Index target) {
  ++attempts_;
  target_ = target;
  least_backlog_.reset();
}

void CatchUpMonitor::on_work(const Work& total, bool needed, RealTime now) {
  const Work before = std::exchange(seen_, total);
  if (std::exchange(next_work_is_old_, false)) return;
  // A guest that keeps its hosts busy cannot be gained on. But it stops for the first input that
  // waits, so a replica that is needed has only to hold its ground until then.
  if (is_chasing() && !(needed && backlog_ <= *least_backlog_ + kMaxGap)) return;
  if (!is_chasing()) invested_ = total.cpu_time;
  earn(worth_of(growth(before.bytes_fetched, total.bytes_fetched)) +
           kPerCpuTime * growth(before.cpu_time, total.cpu_time),
       now);
}

void CatchUpMonitor::on_replay(const Replay& replay, RealTime now) {
  backlog_ = replay.backlog;
  if (!is_chasing()) {
    earn(worth_of(replay.bytes_logged) + replay.time_run, now);
    if (replay.executed >= target_) least_backlog_ = backlog_;
  } else if (backlog_ < *least_backlog_) {
    earn(kPerTimeGained * (*std::exchange(least_backlog_, backlog_) - backlog_), now);
  }
}

// The more work would be lost with a replica, the longer it is worth waiting for.
void CatchUpMonitor::earn(Duration time, RealTime now) {
  if (!due_ || attempts_ > kMostAttempts) return;
  const RealTime latest = now + leniency_ * kMostInHand + invested_;
  due_ = std::max(*due_, std::min(*due_ + leniency_ * time, latest));
}

}  // namespace tercet::protocol
