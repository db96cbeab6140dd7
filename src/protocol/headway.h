// Whether a replica under construction is getting anywhere. No fixed limit can say: a large guest
// rightly takes seconds, and a paused one cannot wait that long for a host that does nothing. So a
// replica starts with a little time, and earns more by what it receives and replays.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace tercet::protocol {

class Headway {
 public:
  // Does nothing if it has begun. A host says nothing while it loads the module.
  void begin(size_t module_size, RealTime now) {
    if (!due_) due_ = now + kToBegin + worth_of(module_size);
  }
  void on_received(size_t bytes, RealTime now) { earn(worth_of(bytes), now); }
  // One that replays no faster than the guest lives would never catch up.
  void on_replayed(Duration guest_time, RealTime now) { earn(guest_time, now); }

  bool is_lacking(RealTime now) const { return due_ && now > *due_; }

 private:
  static constexpr Duration kToBegin = 600ms;
  // Enough to check and store a large snapshot once it has all come.
  static constexpr Duration kMostInHand = 1s;
  // 4 MB a second, which is a little more than the busiest guest logs.
  static constexpr Duration kPerByte = 250ns;

  static Duration worth_of(size_t bytes) { return static_cast<int64_t>(bytes) * kPerByte; }
  void earn(Duration time, RealTime now) {
    if (due_) due_ = std::max(*due_, std::min(*due_ + time, now + kMostInHand));
  }

  std::optional<RealTime> due_;
};

}  // namespace tercet::protocol
