// Tells when a replica would be behind its guest's clock even if it had a core to itself. That
// never happens, unless the guest's code takes more real time than its clock charges.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/time.h"

namespace tercet::host {

class OverrunMeter {
 public:
  explicit OverrunMeter(Duration slice) : longest_(2 * slice) {}

  // A slice has brought the replica to `reached`. One that took much longer than slices do was held
  // up by its machine, which is not the guest's doing. True if the replica has now fallen behind by
  // kOverrun, after which it counts from nothing again.
  bool note(Duration took, VirtualTime reached) {
    const Duration passed = reached - std::exchange(reached_, std::max(reached_, reached));
    behind_ = std::max(0ns, behind_ + std::min(took, longest_) - std::max(0ns, passed));
    if (behind_ < kOverrun) return false;
    behind_ = 0ns;
    return true;
  }

 private:
  // A third of the shortest deadline.
  static constexpr Duration kOverrun = 4ms;

  Duration longest_;
  VirtualTime reached_;
  Duration behind_{};
};

}  // namespace tercet::host
