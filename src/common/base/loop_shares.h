// Charges each tenant for the time that its queries take on a loop that all share. A limit on their
// number is not enough: the status of 100 guests with 2,600 secrets each takes 0.2 s.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "common/base/clock.h"

namespace tercet {

class LoopShares {
 public:
  // A tenant may have a fifth of the loop, and be a second ahead of that.
  static constexpr int kParts = 5;
  static constexpr Duration kMostDebt = 1s;

  bool has_left(const std::string& tenant, RealTime now) const {
    const auto found = paid_at_.find(tenant);
    return found == paid_at_.end() || found->second - now <= kMostDebt;
  }
  void charge(const std::string& tenant, Duration used, RealTime now) {
    RealTime& paid_at = paid_at_.try_emplace(tenant, now).first->second;
    paid_at = std::max(paid_at, now) + kParts * used;
  }
  // By the thread's own time, so that nobody pays for a freeze.
  void charge_for(const std::string& tenant, RealTime now, const auto& work) {
    const Duration before = thread_cpu_time();
    work();
    charge(tenant, thread_cpu_time() - before, now);
  }

 private:
  std::map<std::string, RealTime> paid_at_;
};

}  // namespace tercet
