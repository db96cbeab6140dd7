#pragma once

#include <csignal>
#include <map>
#include <optional>

#include "common/runtime/loop.h"
#include "platform/loop/poller.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

// Turns signals into tasks on a loop. It blocks none, so child processes inherit nothing from it.
// There can be one in a process at a time.
class SignalWatch final : private Poller::Watcher {
 public:
  explicit SignalWatch(Poller& poller);
  ~SignalWatch();

  void on(int signal, Task task);

 private:
  void on_ready(bool readable, bool writable) override;

  Descriptor read_end_;
  Descriptor write_end_;
  std::optional<Poller::Watch> watch_;
  std::map<int, Task> tasks_;
};

}  // namespace tercet::net
