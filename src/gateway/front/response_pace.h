// When a large response must give up its place in a ResponseRoom.
//
// The room is bounded, so servers that stall amid their responses can take all of it. A bank's
// approval would then wait for their timeouts, and its own would not run. So while another origin
// finds no place, a response that has all but stopped is given up. So is a webhook's, however fast:
// a stranger chooses its pace, and only its status counts.
#pragma once

#include <optional>

#include "common/base/time.h"

namespace tercet::front {

class ResponsePace {
 public:
  static constexpr Duration kBetweenLooks = 250ms;
  // A response that brings less than this in so long has stalled.
  static constexpr size_t kLeastBytes = 64 << 10;
  static constexpr Duration kPatience = 1s;

  // While it waits for room, its server is not to blame.
  void pause() { is_paused_ = true, since_.reset(); }
  void resume() { is_paused_ = false; }

  // So many `bytes` of it have come by `now`.
  bool has_stalled(size_t bytes, RealTime now) {
    if (is_paused_) return false;
    if (!since_ || bytes >= bytes_then_ + kLeastBytes) since_ = now, bytes_then_ = bytes;
    return now - *since_ >= kPatience;
  }

 private:
  bool is_paused_ = false;
  std::optional<RealTime> since_;
  size_t bytes_then_ = 0;
};

}  // namespace tercet::front
