// The last lines that a guest wrote to stdout and stderr, which its gateway keeps for `tercet
// logs`.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "common/exchange/exchange.h"
#include "gateway/calls/number_set.h"

namespace tercet::gateway {

class GuestLog {
 public:
  // Replicas repeat the end of the log for a new gateway, and newer lines may overtake that.
  bool awaits(uint64_t line) const { return !voted_.contains(line); }
  void on_voted(uint64_t line) { voted_.insert(line); }

  void on_released(const Output& line, RealTime now) {
    settled_at_ = std::min(settled_at_, now + kRepeatsArriveWithin);
    // A copy, so that a line does not keep its whole frame alive.
    lines_.insert(std::ranges::upper_bound(lines_, line.id, {}, &Output::id),
                  {line.kind, line.id, line.at, SharedBytes(Bytes(line.payload.view()))});
    bytes_ += sizeof(Output) + line.payload.size();
    for (; bytes_ > kMaxBytes; lines_.pop_front()) {
      bytes_ -= sizeof(Output) + lines_.front().payload.size();
    }
  }

  // Those after number `after`. While repeats may still fill a gap, they end before it, so that a
  // reader that follows the log skips nothing. With no `after`, they are all that is kept.
  std::vector<Output> lines(std::optional<uint64_t> after, RealTime now) const {
    if (!after) return {lines_.begin(), lines_.end()};
    const auto first = std::ranges::upper_bound(lines_, *after, {}, &Output::id);
    if (now >= settled_at_) return {first, lines_.end()};
    auto end = first;
    while (end != lines_.end() && end->id == ++*after) ++end;
    return {first, end};
  }

 private:
  static constexpr size_t kMaxBytes = 1 << 20;
  static constexpr Duration kRepeatsArriveWithin = 2s;

  std::deque<Output> lines_;
  size_t bytes_ = 0;
  NumberSet voted_;
  RealTime settled_at_ = RealTime::max();
};

}  // namespace tercet::gateway
