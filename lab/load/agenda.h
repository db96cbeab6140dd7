// Many things to do later, on one timer. Destroying it drops them.
#pragma once

#include <map>

#include "common/runtime/loop.h"

namespace tercet::load {

class Agenda {
 public:
  explicit Agenda(Loop& loop) : loop_(loop), timer_(loop.make_timer([this] { run_due(); })) {}

  // `task` must not destroy the agenda.
  void after(Duration wait, Task task) {
    tasks_.emplace(loop_.now() + wait, std::move(task));
    timer_->set(tasks_.begin()->first);
  }

 private:
  void run_due() {
    const RealTime now = loop_.now();
    while (!tasks_.empty() && tasks_.begin()->first <= now)
      tasks_.extract(tasks_.begin()).mapped()();
    if (!tasks_.empty()) timer_->set(tasks_.begin()->first);
  }

  Loop& loop_;
  std::unique_ptr<Timer> timer_;
  std::multimap<RealTime, Task> tasks_;
};

}  // namespace tercet::load
