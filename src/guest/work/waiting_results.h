// Results of calls that have come, but that the program cannot be given yet.
//
// The problem: a server makes 41 calls, and collects their results only at a later request. Its
// queue of events holds 33 of them. None may be dropped, and none may keep that request waiting.
//
// Invariant: such a result is still untaken, and its call is still open. So it counts against the
// limit of open calls, an upgrade waits for it, and a backup has it.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "guest/work/inbox.h"

namespace tercet::replica {

class WaitingResults {
 public:
  struct Waiting {
    uint64_t call = 0;
    Inbox::Batch input;
    bool is_carrier = false;  // See LastRoom. The others may be waiting for its room.

    std::pair<bool, uint64_t> turn() const { return {!is_carrier, call}; }
    TERCET_FIELDS(call, input, is_carrier)
  };

  const std::deque<Waiting>& all() const { return results_; }
  bool empty() const { return results_.empty(); }
  bool has(uint64_t call) const {
    return std::ranges::binary_search(results_, std::pair(false, call), {}, &Waiting::turn) ||
           std::ranges::binary_search(results_, std::pair(true, call), {}, &Waiting::turn);
  }
  bool bars_calls() const { return bytes_ > kMostBytes / 2; }
  // The gateway then keeps further results, and refuses requests.
  bool is_full() const { return bytes_ > kMostBytes; }

  void add(uint64_t call, bool is_carrier, InputId id, VirtualTime now, ByteView encoded) {
    bytes_ += encoded.size();
    // A slice would keep its whole batch alive.
    Waiting result{call, {id, now, SharedBytes(Bytes(encoded))}, is_carrier};
    const auto place = std::ranges::upper_bound(results_, result.turn(), {}, &Waiting::turn);
    results_.insert(place, std::move(result));
  }
  Inbox::Batch take_first() {
    Inbox::Batch input = std::move(results_.front().input);
    results_.pop_front();
    bytes_ -= input.rest.size();
    return input;
  }

  TERCET_FIELDS(results_, bytes_)

 private:
  static constexpr size_t kMostBytes = 32 << 20;

  std::deque<Waiting> results_;  // In the order of their turns.
  uint64_t bytes_ = 0;
};

}  // namespace tercet::replica
