// What the kernel's scheduler says of this process: how long its threads have run, and how long
// they have waited for a core. The controller goes by that in placing replicas.
#pragma once

#include "cluster/records/messages.h"

namespace tercet::host {

class EffortMeter {
 public:
  explicit EffortMeter(unsigned cores) : cores_(cores) {}

  // Leaves `busiest` empty. A kernel that keeps no such figures shows no waiting.
  cluster::Effort read();

 private:
  const unsigned cores_;
  Duration ran_{};
  Duration waited_{};
};

}  // namespace tercet::host
