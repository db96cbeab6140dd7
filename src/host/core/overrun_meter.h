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

  // A slice has brought the replica to `reached`, and had a core for `computed` of the time that it
  // `took`. Only that part counts towards an overrun, or a neighbour that takes the core in short
  // turns would make one of any guest's work. A slice that is much longer than slices are was held
  // up by its machine, which is not the guest's doing either. True if the replica has now fallen
  // behind by kOverrun, after which it counts from nothing again.
  bool note(Duration took, Duration computed, VirtualTime reached) {
    const Duration passed = reached - std::exchange(reached_, std::max(reached_, reached));
    const auto after = [&](Duration behind, Duration work, int times_slower) {
      return std::max(0ns,
                      behind + times_slower * std::min(work, longest_) - std::max(0ns, passed));
    };
    behind_ = after(behind_, computed, 1);
    behind_if_slower_ = std::min(after(behind_if_slower_, took, kTimesSlower), kMostRemembered);
    behind_if_far_slower_ =
        std::min(after(behind_if_far_slower_, took, kTimesFarSlower), kMostRemembered);
    behind_by_the_wall_ = after(behind_by_the_wall_, took, 1);
    is_kept_behind_ = behind_by_the_wall_ >= kOverrun;
    if (is_kept_behind_) behind_by_the_wall_ = 0ns;
    if (behind_ < kOverrun) return false;
    behind_ = 0ns;
    return true;
  }
  // Whether it would now be behind by kOverrun on a host a third as fast, or by twice that on one
  // a fifth as fast. Only then can the guest's work account for a seat that is late on a host a
  // quarter as fast. The second spares work that comes in short bursts.
  bool is_strained() const {
    return behind_if_slower_ >= kOverrun || behind_if_far_slower_ >= 2 * kOverrun;
  }
  // Whether the last slice has put it behind by kOverrun, if the time without a core counts too.
  bool is_kept_behind() const { return is_kept_behind_; }

 private:
  // A third of the shortest deadline.
  static constexpr Duration kOverrun = 4ms;
  static constexpr int kTimesSlower = 3;
  static constexpr int kTimesFarSlower = 5;
  // A seat that is further behind than this is slow, and is replaced for that.
  static constexpr Duration kMostRemembered = 150ms;

  Duration longest_;
  VirtualTime reached_;
  Duration behind_{};
  Duration behind_if_slower_{};
  Duration behind_if_far_slower_{};
  Duration behind_by_the_wall_{};
  bool is_kept_behind_ = false;
};

}  // namespace tercet::host
