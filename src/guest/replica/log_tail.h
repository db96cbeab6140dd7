// The end of the guest's log. It is replicated so that it outlives any gateway.
#pragma once

#include <vector>

#include "common/exchange/exchange.h"

namespace tercet::replica {

class LogTail {
 public:
  static constexpr size_t kLeastKept = 32 << 10;

  const std::vector<Output>& lines() const { return lines_; }

  const Output& add(ByteView text, VirtualTime at) {
    if (weight_ > 2 * kLeastKept) forget_oldest();
    lines_.push_back({OutputKind::kLog, ++count_, at, SharedBytes(Bytes(text))});
    weight_ += weight_of(lines_.back());
    return lines_.back();
  }

  TERCET_FIELDS(count_, weight_, lines_)

 private:
  static constexpr size_t kWeightOfLine = 32;

  static size_t weight_of(const Output& line) { return kWeightOfLine + line.payload.size(); }

  void forget_oldest() {
    auto kept = lines_.begin();
    for (; kept != lines_.end() && weight_ - weight_of(*kept) >= kLeastKept; ++kept) {
      weight_ -= weight_of(*kept);
    }
    lines_.erase(lines_.begin(), kept);
  }

  uint64_t count_ = 0;
  uint64_t weight_ = 0;
  std::vector<Output> lines_;
};

}  // namespace tercet::replica
