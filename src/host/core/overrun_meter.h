// How far a replica would be behind its guest's clock if it had a core to itself. That is nothing,
// unless the guest's code takes more real time than its clock charges.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/time.h"

namespace tercet::host {

class OverrunMeter {
 public:
  explicit OverrunMeter(Duration slice) : longest_(2 * slice) {}

  // A slice has brought the replica to `reached`. One that took much longer than slices do was held
  // up by its machine, which is not the guest's doing.
  Duration note(Duration took, VirtualTime reached) {
    const Duration passed = reached - std::exchange(reached_, std::max(reached_, reached));
    behind_ = std::max(0ns, behind_ + std::min(took, longest_) - std::max(0ns, passed));
    return behind_;
  }

 private:
  Duration longest_;
  VirtualTime reached_;
  Duration behind_{};
};

}  // namespace tercet::host
