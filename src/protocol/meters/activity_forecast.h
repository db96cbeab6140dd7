// When a guest next needs its horizon moved, so that an idle one costs no entries.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace tercet::protocol {

class ActivityForecast {
 public:
  // The fastest replica knows first. If it is wrong, another that comes to the same entry corrects
  // it, but only towards an earlier time: a needless entry does no harm.
  void hear(Index executed, std::optional<VirtualTime> next_activity) {
    if (executed > as_of_) {
      as_of_ = executed;
      next_ = next_activity;
    } else if (executed == as_of_ && next_activity) {
      next_ = std::min(next_.value_or(*next_activity), *next_activity);
    }
  }

  // Takes the guest for busy from this entry on, until a replica has run it and says otherwise. A
  // guest on a schedule cannot wait for that word: its next step would start a tick late.
  void expect_work(Index entry, VirtualTime anchor) {
    as_of_ = std::max(as_of_, entry - 1);
    next_ = std::min(next_.value_or(anchor), anchor);
  }

  // Empty if never, unless it gets an input.
  std::optional<VirtualTime> next() const { return next_; }

 private:
  Index as_of_ = 0;
  std::optional<VirtualTime> next_;
};

}  // namespace tercet::protocol
