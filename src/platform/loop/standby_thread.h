// Handing a job to another thread and hearing back from it costs two wake-ups on cold cores, which
// is more than most jobs cost. So a loop with nothing else to do runs the job on its own thread.
// What arrives meanwhile waits for it, but only until a set time: if the job is still running then,
// because a disk has stalled or a guest is slow, a sleeping thread wakes and stands in for the
// loop.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "common/runtime/loop.h"
#include "platform/loop/poller.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

class StandbyThread {
 public:
  // `take_turn` must not block. It returns false to be called no more during this absence.
  StandbyThread(Poller& poller, std::function<bool()> take_turn);
  ~StandbyThread();

  // Runs `work` on the caller's thread. From `overdue_at` until that returns, and never after, the
  // standby thread takes a turn whenever the poller has something.
  void stand_in_during(const Task& work, RealTime overdue_at);
  // Call it before the loop sleeps, or the last `overdue_at` would wake the thread for nothing.
  void stand_down() { set_alarm(RealTime::max()); }

 private:
  void serve();
  void set_alarm(RealTime when);
  void listen(bool listening);

  Poller& poller_;
  const std::function<bool()> take_turn_;
  Descriptor alarm_;
  RealTime alarm_at_ = RealTime::max();
  Descriptor post_;  // An epoll set that holds the alarm, and the poller's set.
  std::mutex loop_;  // Held for each turn, and to hand the loop over in either direction.
  std::atomic<bool> in_charge_ = false;
  bool listening_ = false;
  bool dismissed_ = false;
  std::thread thread_;
};

}  // namespace tercet::net
