// Tells a guest whose memory is full from one that has met a greedy request.
//
// The problem: undoing a request that ran out of memory brings back the heap as it was, leaks and
// garbage included. If that was the cause, every later request fails too, for ever.
#pragma once

#include <cstdint>

#include "common/base/fields.h"

namespace tercet::replica {

class Exhaustion {
 public:
  // After undoing a request that was refused memory. True if only a restart is likely to help:
  // after eight in a row, or in time if over one request in nine fails so.
  bool on_undone(size_t memory_size, size_t memory_limit) {
    if (2 * memory_size >= memory_limit) score_ += kFailure;
    return score_ >= 8 * kFailure;
  }
  void on_request_served() { score_ -= score_ > 0 ? 1 : 0; }

  bool operator==(const Exhaustion&) const = default;
  TERCET_FIELDS(score_)

 private:
  static constexpr uint32_t kFailure = 8;

  uint32_t score_ = 0;
};

}  // namespace tercet::replica
