#include "platform/disk/log_gaps.h"

#include "common/base/clock.h"

namespace tercet::net {

void GapSchedule::on_commit_ended(RealTime now) {
  is_committing_ = false;
  last_commit_ = now;
}

RealTime GapSchedule::next_start(RealTime now) const {
  const RealTime idle_from = last_commit_ + kIdleAfter;
  if (now < last_commit_ + kGap || now >= idle_from) return now;
  if (is_committing_) return idle_from;
  const Duration into_tick = (now - last_commit_) % kTick;
  return into_tick < kGap ? now : now - into_tick + kTick;
}

void LogGaps::on_commit_begun() {
  const std::lock_guard lock(mutex_);
  schedule_.on_commit_begun();
}

void LogGaps::on_commit_ended() {
  {
    const std::lock_guard lock(mutex_);
    schedule_.on_commit_ended(real_now());
    ++commits_;
  }
  commit_ended_.notify_all();
}

bool LogGaps::is_in_gap() {
  const std::lock_guard lock(mutex_);
  const RealTime now = real_now();
  return schedule_.next_start(now) == now;
}

// A thread that is woken late, for want of CPU, has its turn all the same. Otherwise it might miss
// every gap.
Duration LogGaps::await_gap() {
  std::unique_lock lock(mutex_);
  const RealTime began = real_now();
  const uint64_t commits_before = commits_;
  for (RealTime now = began; commits_ == commits_before; now = real_now()) {
    const RealTime start = schedule_.next_start(now);
    if (start == now) break;
    commit_ended_.wait_for(lock, start - now);
  }
  return real_now() - began;
}

}  // namespace tercet::net
