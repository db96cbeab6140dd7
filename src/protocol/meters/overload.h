// Tells a standing queue from a passing one, much as CoDel does. A hiccup is ridden out. But nodes
// that have more work than they can do are kept to a short queue, or every reply would be too late
// to be of use, and clients' repeats would add to the load.
#pragma once

#include <optional>

#include "common/base/time.h"

namespace tercet::protocol {

class Overload {
 public:
  void observe(Duration queue, RealTime now) {
    if (queue <= kShortQueue) {
      long_since_.reset();
      return;
    }
    long_since_ = long_since_.value_or(now);
    if (now < strict_until_ || now - *long_since_ >= kPatience) strict_until_ = now + kMemory;
  }

  // A queue has stood lately, so the next one is not given time to pass.
  bool is_strict(RealTime now) const { return now < strict_until_; }
  bool is_at_rest(RealTime now) const { return !long_since_ && !is_strict(now); }
  bool should_refuse(RealTime now) const { return long_since_ && is_strict(now); }

 private:
  static constexpr Duration kShortQueue = 80ms;
  static constexpr Duration kPatience = 500ms;
  static constexpr Duration kMemory = 2s;

  std::optional<RealTime> long_since_;
  RealTime strict_until_ = RealTime::min();
};

}  // namespace tercet::protocol
