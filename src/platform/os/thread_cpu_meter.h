// The real CpuMeter. It reads the kernel's clock of each thread that runs one of its jobs.
#pragma once

#include <memory>

#include "common/runtime/cpu_meter.h"

namespace tercet::net {

class ThreadCpuMeter final : public CpuMeter {
 public:
  explicit ThreadCpuMeter(Loop& loop);

  void offload(Lane lane, Task work, Task done) override;
  Duration used() const override;

 private:
  class Account;

  Loop& loop_;
  const std::shared_ptr<Account> account_;  // Shared with the jobs.
};

}  // namespace tercet::net
