// Tells a guest whose memory is full from one that has met a greedy request.
//
// The problem: undoing a request that ran out of memory brings back the heap as it was, leaks and
// garbage included. If that was the cause, every later request fails too, for ever.
//
// Such a guest starts again once it is at rest. A busy one may never get there by itself, so
// new requests wait for that, for up to 5 s in a minute.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet::replica {

class Exhaustion {
 public:
  static constexpr Duration kLongestHold = 5s;

  // After undoing a request that was refused memory. Only a restart is likely to help
  // after eight in a row, or in time if over one request in nine fails so.
  void on_undone(size_t memory_size, size_t memory_limit, VirtualTime now) {
    if (score_ < kFull) full_since_ = now;
    failed_at_ = now;
    if (2 * memory_size >= memory_limit) score_ = std::min(score_ + kFailure, 2 * kFull);
    if (score_ >= kFull && (!has_been_full() || now >= holds_until_ + kBetweenHolds))
      holds_until_ = now + kLongestHold;
  }
  void on_request_served() { score_ -= score_ > 0 ? 1 : 0; }

  bool has_been_full() const { return holds_until_ != VirtualTime{}; }
  bool wants_restart(VirtualTime now) const { return score_ >= kFull || now < holds_until_; }
  // For format 5: requests still fail, and its unmarked work may never end.
  bool has_waited_too_long() const { return failed_at_ >= full_since_ + kLongestWait; }
  VirtualTime holds_requests_until() const { return holds_until_; }

  bool operator==(const Exhaustion&) const = default;
  TERCET_FIELDS(score_, holds_until_, full_since_, failed_at_)

 private:
  static constexpr uint32_t kFailure = 8;
  static constexpr uint32_t kFull = 8 * kFailure;
  static constexpr Duration kBetweenHolds = 55s;
  static constexpr Duration kLongestWait = 120s;

  uint32_t score_ = 0;
  VirtualTime holds_until_;
  VirtualTime full_since_;
  VirtualTime failed_at_;
};

}  // namespace tercet::replica
