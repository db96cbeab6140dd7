// The last lines that a guest wrote to stdout and stderr, which its gateway keeps for `tercet
// logs`.
#pragma once

#include <algorithm>
#include <deque>

#include "common/exchange/exchange.h"
#include "gateway/calls/number_set.h"

namespace tercet::gateway {

class GuestLog {
 public:
  // Replicas repeat the end of the log for a new gateway, and newer lines may overtake that.
  bool awaits(uint64_t line) const { return !voted_.contains(line); }
  void on_voted(uint64_t line) { voted_.insert(line); }

  void on_released(const Output& line) {
    // A copy, so that a line does not keep its whole frame alive.
    lines_.insert(std::ranges::upper_bound(lines_, line.id, {}, &Output::id),
                  {line.kind, line.id, line.at, SharedBytes(Bytes(line.payload.view()))});
    bytes_ += sizeof(Output) + line.payload.size();
    for (; bytes_ > kMaxBytes; lines_.pop_front()) {
      bytes_ -= sizeof(Output) + lines_.front().payload.size();
    }
  }

  const std::deque<Output>& lines() const { return lines_; }

 private:
  static constexpr size_t kMaxBytes = 256 << 10;

  std::deque<Output> lines_;
  size_t bytes_ = 0;
  NumberSet voted_;
};

}  // namespace tercet::gateway
