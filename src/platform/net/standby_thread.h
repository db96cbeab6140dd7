// Handing a job to another thread and hearing back from it costs two wake-ups on cold cores, which
// is more than most jobs cost. So a loop with nothing else to do runs the job on its own thread,
// and a sleeping thread stands in for it if anything happens meanwhile. Usually nothing does.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "common/runtime/loop.h"
#include "platform/net/descriptor.h"
#include "platform/net/poller.h"

namespace tercet::net {

class StandbyThread {
 public:
  // `take_turn` must not block. It returns false to be called no more during this absence.
  StandbyThread(Poller& poller, std::function<bool()> take_turn);
  ~StandbyThread();

  // Runs `work` on the caller's thread. Meanwhile, and never after, the standby thread takes a turn
  // whenever the poller has something.
  void stand_in_during(const Task& work);

 private:
  void serve();
  void listen(bool listening);

  Poller& poller_;
  const std::function<bool()> take_turn_;
  Descriptor post_;  // An epoll set that holds only the poller's. Changing it wakes nobody.
  std::mutex loop_;  // Held for each turn, and to hand the loop over in either direction.
  std::atomic<bool> in_charge_ = false;
  bool dismissed_ = false;
  std::thread thread_;
};

}  // namespace tercet::net
