// Tells a loop whenever the machine's calendar is stepped.
#pragma once

#include "common/runtime/loop.h"
#include "platform/loop/poller.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

class CalendarWatch final : private Poller::Watcher {
 public:
  CalendarWatch(Poller& poller, Task on_step);

 private:
  void arm();
  void on_ready(bool, bool) override;

  const Task on_step_;
  Descriptor timer_;  // It never expires, but a step cancels it.
  Poller::Watch watch_;
};

}  // namespace tercet::net
