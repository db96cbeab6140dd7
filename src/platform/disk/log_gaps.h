// Says when bulk writes may go to the disk: in the gap that follows each commit of the log.
//
// The problem: a machine's hosts share a disk, and all commit at the same moment of each tick. When
// forty of them also write snapshots, a commit takes 9 ms in place of 1, since it queues behind a
// slice of each. Yet the log leaves the disk idle for most of a tick.
//
// So a slice of bulk may begin only within 2 ms after a commit has ended. A lone writer gets
// several slices into that time, and each of forty gets one. So hosts need not know of each other,
// and a slower disk is given less. See journal/writing-in-the-logs-gaps.md.
#pragma once

#include <condition_variable>
#include <mutex>

#include "common/base/time.h"

namespace tercet::net {

// The rule alone, with no clock or thread.
class GapSchedule {
 public:
  static constexpr Duration kGap = 2ms;
  // In a tick with no commit of its own, other hosts' still come. So the gap recurs this often,
  static constexpr Duration kTick = 8ms;
  // until the log has been idle for so long that there is nothing to wait for.
  static constexpr Duration kIdleAfter = 1s;

  void on_commit_begun() { is_committing_ = true; }
  void on_commit_ended(RealTime now);
  // Of the next slice, unless a commit ends before that. It is `now` in a gap.
  RealTime next_start(RealTime now) const;

 private:
  RealTime last_commit_ = RealTime::min();
  bool is_committing_ = false;
};

// One for each node's folder. Any thread may call.
class LogGaps {
 public:
  void on_commit_begun();
  void on_commit_ended();

  bool is_in_gap();
  // Returns how long that took.
  Duration await_gap();

 private:
  std::mutex mutex_;
  std::condition_variable commit_ended_;
  GapSchedule schedule_;
  uint64_t commits_ = 0;
};

}  // namespace tercet::net
