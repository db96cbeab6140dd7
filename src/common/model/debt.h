// Counts events that each take one refill to pay off, one after another.
//
// So the whole debt is one instant, the one by which all are paid, and the way out of it is a
// timetable that nobody can hurry. Some may be owed for free. Each one more is a level.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace tercet {

class Debt {
 public:
  struct Terms {
    Duration refill{};
    int64_t allowed = 0;
    unsigned top_level = 0;

    // If all are paid off in `left` from now.
    int64_t owed(Duration left) const { return left <= 0ns ? 0 : (left - 1ns) / refill + 1; }
    unsigned level(Duration left) const {
      return std::clamp<int64_t>(owed(left) - allowed, 0, top_level);
    }
  };

  explicit Debt(const Terms& terms, VirtualTime paid_at = {}) : terms_(terms), paid_at_(paid_at) {}

  // On the top level it grows no further, so that the way down from there begins within a refill.
  void charge(VirtualTime now) {
    if (!is_at_top(now)) paid_at_ = std::max(paid_at_, now) + terms_.refill;
  }
  // Climbs a level, however many more were allowed.
  void overdraw(VirtualTime now) {
    owe_at_least(now + terms_.allowed * terms_.refill);
    charge(now);
  }
  void owe_at_least(VirtualTime paid_at) { paid_at_ = std::max(paid_at_, paid_at); }

  VirtualTime paid_at() const { return paid_at_; }
  unsigned level(VirtualTime now) const { return terms_.level(paid_at_ - now); }
  bool is_at_top(VirtualTime now) const { return level(now) == terms_.top_level; }
  // When one fewer is next owed, unless it is on level 0.
  std::optional<VirtualTime> next_descent(VirtualTime now) const {
    if (level(now) == 0) return std::nullopt;
    return paid_at_ - (terms_.owed(paid_at_ - now) - 1) * terms_.refill;
  }

 private:
  Terms terms_;
  VirtualTime paid_at_;
};

}  // namespace tercet
